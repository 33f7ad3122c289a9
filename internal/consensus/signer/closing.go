package signer

import "harbor/chain"

// MayClose reports whether this validator is sure to have committed nothing after a block. A commit rests on a lock,
// which is kept through all rounds of its height. set is that of the next height.
func (s *Signer) MayClose(set *chain.Set, height uint64) bool {
	seat, _ := s.seat(set)
	at := s.memory.Position.Height
	return seat >= 0 && (at <= height || at == height+1 && s.memory.Lock == nil)
}

// SignClosing closes the ledger at a block under every key that the node holds. MayClose must have been true of that
// block on this disk, and the caller must see to it that nothing is staged again, also after a restart.
func (s *Signer) SignClosing(last chain.Hash) (closings []chain.Closing) {
	for _, key := range s.keys {
		closings = append(closings, chain.Closing{Key: key.Public(), Signature: key.Sign(chain.ClosingDigest(s.domain, last))})
	}
	return closings
}
