package signer

import "harbor/chain"

// SignClosing signs that this validator has committed nothing after a block, and is nil if it may have. A commit rests
// on a lock, which is kept through all rounds of its height. set is that of the next height. The caller must see to
// it that nothing is staged again, also after a restart.
func (s *Signer) SignClosing(set *chain.Set, height uint64, last chain.Hash) *chain.Signature {
	seat, key := s.seat(set)
	if at := s.memory.Position.Height; seat < 0 || at > height+1 || at == height+1 && s.memory.Lock != nil {
		return nil
	}
	return new(key.Sign(chain.ClosingDigest(s.domain, last)))
}
