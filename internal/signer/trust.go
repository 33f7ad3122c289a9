package signer

import (
	"slices"

	"harbor/chain"
	"harbor/light"
)

// A trust is the set that signs one height, which is never above the signer's position.
type trust struct {
	height, providerHeight uint64
	set                    *chain.Set
	// isCurrent means that, since the signer was opened, the set has been known to have something to lose.
	isCurrent bool
}

func trustOf(genesis *chain.Genesis) (trust, error) {
	set, err := chain.NewSet(genesis.Validators)
	return trust{height: 1, providerHeight: genesis.ProviderHeight, set: set}, err
}

// standsFor reports whether t would do in place of a later trust, which then need not be stored. Stake may move at every block.
func (t trust) standsFor(later trust) bool {
	if t.set == nil || later.set == nil || t.set == later.set {
		return t.set == later.set
	}
	sameKey := func(a, b chain.Validator) bool { return a.Key == b.Key }
	return slices.EqualFunc(t.set.Members(), later.set.Members(), sameKey) && light.Covers(t.set, later.set)
}

func (s *Signer) checkpoint() *light.Checkpoint {
	if s.config.Checkpoint == nil {
		return nil
	}
	return s.config.Checkpoint()
}

func (s *Signer) isBeforeCheckpoint(t trust) bool {
	checkpoint := s.checkpoint()
	return checkpoint != nil && t.providerHeight < checkpoint.ProviderHeight
}

func (s *Signer) isLiable(providerHeight uint64, set *chain.Set) bool {
	return s.config.Liable != nil && s.config.Liable(providerHeight, set)
}

// trustHolds is false while the trusted set may have withdrawn, and could sign anything at no cost. A retired
// ledger's set is released at once, but there is no later height at which to silence the signer.
func (c *change) trustHolds() bool {
	t, checkpoint := &c.trust, c.signer.checkpoint
	covered := func() bool { newest := checkpoint(); return newest != nil && light.Covers(newest.Set, t.set) }
	t.isCurrent = t.isCurrent || covered() || c.signer.isRetired() || c.signer.isLiable(t.providerHeight, t.set)
	return t.isCurrent
}

func (c *change) knowsSetOf(height uint64) bool { return c.trust.height == height && c.trustHolds() }

// verify is S4, for a certificate that is not below the signer's height.
func (c *change) verify(certificate *chain.Certificate) error {
	if err := c.checkBinding(certificate); err != nil {
		return err
	}
	if !c.knowsSetOf(certificate.Height) {
		if locked := c.proof.Locked; locked != nil && certificate.Block == locked.Hash() {
			set, err := c.vouch(locked, certificate)
			if err == nil {
				c.trust = trust{locked.Height, locked.ProviderHeight, set, true}
			}
			if err == nil || c.proof.Parent == nil {
				return err
			}
		}
		if err := c.followTo(certificate.Height); err != nil {
			return err
		}
	}
	return c.relyOn(certificate, c.trust.set)
}

// checkBinding comes first, since a bound certificate may rest on a parent that never becomes final, and then proves nothing.
func (c *change) checkBinding(certificate *chain.Certificate) error {
	isOnFinal := func() bool { return c.Position.Height == certificate.Height && c.Parent == c.proof.Binding }
	if certificate.Kind != chain.KindPrepare || c.proof.Binding == (chain.Hash{}) || isOnFinal() {
		return nil
	}
	if err := c.followTo(certificate.Height); err != nil || isOnFinal() {
		return err
	}
	return refuse(Malformed, "the lock is bound to another block than the final one")
}

func (c *change) followTo(height uint64) error {
	if parent := c.proof.Parent; parent == nil || parent.Header.Height != height-1 {
		return refuse(Unproven, "it has not been shown block %d", height-1)
	}
	return c.follow()
}

// follow moves past the proof's Parent. It keeps the certificate, lest the only node that has it lose it or hold it back.
func (c *change) follow() error {
	parent := c.proof.Parent
	if lock := c.proof.Lock; parent == nil && lock != nil && lock.Height > c.Position.Height {
		return c.reach(chain.Position{Height: lock.Height})
	}
	if parent == nil || parent.Certificate.Kind != chain.KindCommit {
		return refuse(Malformed, "there is neither a final block to follow nor a later lock")
	}
	header := &parent.Header
	if header.Height < c.trust.height-1 {
		return refuse(Unsafe, "its trust is past block %d", header.Height)
	}
	next, err := c.setNamed(header.NextSigners)
	if err != nil {
		return err
	}
	if _, err := c.vouch(header, &parent.Certificate); err != nil {
		return err
	}
	c.trust = trust{header.Height + 1, header.NextProviderHeight, next, true}
	if c.Enter(chain.Position{Height: header.Height + 1}, &parent.Certificate); c.Position.Height == header.Height+1 {
		c.Parent = header.Hash()
	}
	return nil
}

// vouch returns a header's signers, once a certificate shows that an honest validator has checked that header.
func (c *change) vouch(header *chain.Header, certificate *chain.Certificate) (*chain.Set, error) {
	if header.Domain != c.signer.config.Genesis.Domain || certificate.Height != header.Height || certificate.Block != header.Hash() {
		return nil, refuse(Malformed, "a certificate is not of its header")
	}
	signers, err := c.setNamed(header.Signers)
	if err != nil {
		return nil, err
	}
	isBelieved := c.trustHolds() && light.Overlaps(c.trust.set, signers, certificate)
	if !isBelieved && c.signer.isBeforeCheckpoint(c.trust) {
		isBelieved = light.Overlaps(c.signer.checkpoint().Set, signers, certificate)
	}
	if !isBelieved && !c.signer.isLiable(header.ProviderHeight, signers) {
		return nil, refuse(Unproven, "too few of the validators that it trusts have signed block %d", header.Height)
	}
	return signers, c.relyOn(certificate, signers)
}

// relyOn makes the whole change depend on a certificate's signatures.
func (c *change) relyOn(certificate *chain.Certificate, set *chain.Set) error {
	if err := c.reliedOn.Add(certificate, certificate.DomainOn(c.signer.config.Genesis.Domain, c.proof.Binding), set); err != nil {
		return refuse(Malformed, "%v", err)
	}
	return nil
}

func (c *change) setNamed(hash chain.Hash) (*chain.Set, error) {
	if c.trust.set.Hash() == hash {
		return c.trust.set, nil
	}
	for _, encoded := range c.proof.Sets {
		if set, err := chain.DecodeSet(encoded); err == nil && set.Hash() == hash {
			return set, nil
		}
	}
	return nil, refuse(Unproven, "it has not been shown the set %v", hash)
}
