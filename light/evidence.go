package light

import (
	"errors"
	"fmt"

	"harbor/chain"
)

// A SetAt returns the set made from the stake after a provider block, from the caller's own
// history. It fails for a height that is too old, and that error is passed on.
type SetAt func(providerHeight uint64) (*chain.Set, error)

// A Charge is what evidence claims. Nothing in it is proven until Verify has succeeded. The two
// steps are apart so that a flood of repeats can be turned away before any signature is checked.
type Charge struct {
	// Offender is the accused as the set of the offence has it, with the stake at that time.
	Offender chain.Validator
	// Height is the height of the offence on its own ledger, and ProviderHeight the P of its signers.
	Height         uint64
	ProviderHeight uint64

	domain   chain.Domain
	evidence *chain.Evidence
	// anchorSigners is nil if no certificate needs checking.
	signers, anchorSigners *chain.Set
}

// ReadEvidence makes every check of evidence that costs no signature. Domain is the ledger of the
// offence, and launch the ProviderHeight of its genesis.
func ReadEvidence(domain chain.Domain, launch uint64, evidence *chain.Evidence, setAt SetAt) (*Charge, error) {
	return ReadEvidenceAfter(chain.Hash{}, domain, launch, evidence, setAt)
}

// ReadEvidenceAfter is ReadEvidence for a caller that knows one block of the ledger to be final. That block
// fixes the set of the next height even if its own signers are too old.
func ReadEvidenceAfter(final chain.Hash, domain chain.Domain, launch uint64, evidence *chain.Evidence, setAt SetAt) (*Charge, error) {
	if evidence.Ledger != domain.Ledger {
		return nil, fmt.Errorf("the evidence is about ledger %d, not %d", evidence.Ledger, domain.Ledger)
	}
	if !evidence.First.ConflictsWith(&evidence.Second) || evidence.First.Height == 0 {
		return nil, errors.New("the votes are not one validator's, of one kind, height and round, for different blocks")
	}
	c := &Charge{Height: evidence.First.Height, domain: domain, evidence: evidence}
	if err := c.findSets(final, launch, setAt); err != nil {
		return nil, err
	}
	if int(evidence.First.Signer) >= c.signers.Len() {
		return nil, fmt.Errorf("the votes name validator %d of a set of %d", evidence.First.Signer, c.signers.Len())
	}
	c.Offender = c.signers.Members()[evidence.First.Signer]
	return c, nil
}

func (c *Charge) findSets(final chain.Hash, launch uint64, setAt SetAt) (err error) {
	if c.evidence.Anchor == nil {
		if c.Height != 1 {
			return fmt.Errorf("the evidence needs the certified header of height %d or %d", c.Height-1, c.Height)
		}
		c.ProviderHeight = launch
		c.signers, err = setAt(launch)
		return err
	}
	anchor := &c.evidence.Anchor.Header
	named := anchor.Signers
	switch anchor.Height {
	case c.Height:
		c.ProviderHeight = anchor.ProviderHeight
	case c.Height - 1:
		c.ProviderHeight, named = anchor.NextProviderHeight, anchor.NextSigners
	default:
		return fmt.Errorf("a header of height %d does not fix the set of height %d", anchor.Height, c.Height)
	}
	if anchor.ProviderHeight < launch || c.ProviderHeight < anchor.ProviderHeight {
		return errors.New("the evidence's header names stake from before its ledger's launch, or goes back in time")
	}
	if c.anchorSigners, err = setAt(anchor.ProviderHeight); err != nil {
		if c.ProviderHeight == anchor.ProviderHeight || anchor.Hash() != final {
			return err
		}
		c.anchorSigners = nil
	}
	if c.signers = c.anchorSigners; c.ProviderHeight != anchor.ProviderHeight {
		if c.signers, err = setAt(c.ProviderHeight); err != nil {
			return err
		}
	}
	if c.signers.Hash() != named {
		return fmt.Errorf("the evidence's header names another set than that after provider block %d", c.ProviderHeight)
	}
	return nil
}

// Verify checks every signature: the two votes first, since they are the cheaper.
func (c *Charge) Verify() error { return c.VerifyUnder(chain.NewestRules) }

// VerifyUnder is Verify as a ledger on some version of the rules does it.
func (c *Charge) VerifyUnder(rules uint32) error {
	err := c.verifyVotes(c.domain)
	if anchor := c.evidence.Anchor; err != nil && anchor != nil && c.evidence.First.Kind == chain.KindPrepare && rules >= chain.ProvenRules {
		// Bound prepares convict only if both name the final parent.
		parent := anchor.Header.Parent
		if anchor.Header.Height < c.Height {
			parent = anchor.Header.Hash()
		}
		err = c.verifyVotes(c.evidence.First.DomainOn(c.domain, parent))
	}
	if err != nil || c.anchorSigners == nil {
		return err
	}
	if err := c.evidence.Anchor.Verify(c.domain, c.anchorSigners); err != nil {
		return fmt.Errorf("the evidence's header: %w", err)
	}
	return nil
}

func (c *Charge) verifyVotes(domain chain.Domain) error {
	if err := c.evidence.First.Verify(domain, c.signers); err != nil {
		return err
	}
	return c.evidence.Second.Verify(domain, c.signers)
}
