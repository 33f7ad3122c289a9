package audit

import (
	"errors"
	"fmt"

	"harbor/chain"
)

// quorums checks that each block was committed by a quorum of the set that the audit itself has
// worked out for it, and that its header names that set and the next.
type quorums struct {
	counter
	provider *timeline
	// signedWith is the P of the coming block.
	signedWith uint64
	// full is the commit of the last full block, and fullSigners its set.
	full        chain.Statement
	fullSigners *chain.Set
	turns       turns
}

func newQuorums(genesis *chain.Genesis, provider *timeline) *quorums {
	return &quorums{
		counter: counter{invariant: Quorum}, provider: provider, signedWith: genesis.ProviderHeight,
		turns: turns{interval: genesis.Settings.BlockInterval, gap: genesis.BlockGap},
	}
}

func (q *quorums) check(b *block) error {
	if b.ProviderHeight != q.signedWith {
		return fmt.Errorf("the header claims the stake after provider block %d, where its parent fixed %d", b.ProviderHeight, q.signedWith)
	}
	if b.Ledger == chain.ProviderID && b.NextProviderHeight != b.Height {
		return fmt.Errorf("the provider's next set is that of its block %d", b.NextProviderHeight)
	}
	set, err := q.provider.certified(&chain.CertifiedHeader{Header: b.Header, Certificate: b.certificate})
	if err != nil {
		return err
	}
	q.checked++
	if err := q.turns.check(b); err != nil || b.isQuick() {
		return err
	}
	if b.Height > 1 {
		if err := checkCommit(b.Domain, q.fullSigners, b.attendance, q.full.Height, q.full.Block); err != nil {
			return fmt.Errorf("the record of attendance: %w", err)
		}
		q.checked++
	}
	q.signedWith, q.full, q.fullSigners = b.NextProviderHeight, b.certificate.Statement, set
	return nil
}

// checkCommit checks that members of set with over two thirds of its power signed one commit.
func checkCommit(domain chain.Domain, set *chain.Set, c *chain.Certificate, height uint64, hash chain.Hash) error {
	if c == nil || c.Kind != chain.KindCommit || c.Height != height || c.Block != hash {
		return errors.New("the certificate is not a commit of that block")
	}
	var signed, total uint64
	var signatures []chain.Signed
	digest := c.Digest(domain)
	for i, member := range set.Members() {
		total += member.Power
		if c.Has(i) && len(signatures) < len(c.Signatures) {
			signed += member.Power
			signatures = append(signatures, chain.Signed{Key: member.Key, Digest: digest, Signature: c.Signatures[len(signatures)]})
		}
	}
	switch {
	case len(signatures) != len(c.Signatures):
		return errors.New("the certificate holds signatures of validators outside the set")
	case !overTwoThirds(signed, total):
		return fmt.Errorf("the signers hold %d of %d, which is not over two thirds", signed, total)
	case len(chain.VerifyAll(signatures)) > 0:
		return errors.New("the certificate holds a bad signature")
	}
	return nil
}

// overTwoThirds holds when a part is more than twice the rest.
func overTwoThirds(part, total uint64) bool { return part > 2*(total-part) }
