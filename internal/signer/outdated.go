package signer

import (
	"slices"

	"harbor/chain"
)

// Lacks reports whether a statement cannot have been signed from this memory.
func (m *Memory) Lacks(s chain.Statement) bool {
	return !s.Before(m.Position) && !slices.Contains(m.SignedAt(s.Position), s)
}

// outdate is S6 for a record that looks sound, though its keys have signed elsewhere since. No operator's word ends that loss.
func (c *change) outdate(vote *chain.Vote) error {
	digest := vote.Digest(c.signer.config.Genesis.Domain)
	if !slices.ContainsFunc(c.signer.config.PublicKeys(), func(key chain.PublicKey) bool { return key.Verify(digest, vote.Signature) }) {
		return refuse(Malformed, "the vote is not this validator's")
	}
	if c.Lacks(vote.Statement) {
		c.Lost, c.Copied = true, false
	}
	return nil
}
