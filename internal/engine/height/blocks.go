package height

import (
	"harbor/chain"
	"harbor/internal/engine/voting/voted"
)

// SpareBlocks is how many blocks a node keeps at one height without having voted for them.
const SpareBlocks = 4

// AddBlock records a valid block, and returns its hash. signed are the blocks that this validator has voted for.
func (h *Height) AddBlock(block *chain.Block, signed []*chain.Block) chain.Hash {
	hash := block.Header.Hash()
	if h.Blocks[hash] == nil {
		h.dropSpareBlocks(signed)
		h.Blocks[hash] = block
	}
	h.OnValid(hash)
	return hash
}

// dropSpareBlocks keeps only what others may count on this node for, and what it needs itself. One that turns
// out to have a certificate is fetched again.
func (h *Height) dropSpareBlocks(signed []*chain.Block) {
	if len(h.Blocks) < len(signed)+SpareBlocks {
		return
	}
	kept := make(map[*chain.Block]bool, len(signed))
	for _, block := range signed {
		kept[block] = true
	}
	kept[h.Blocks[h.Round.Block.Built()]] = true
	if proposal := h.Round.Block.Proposal(); proposal != nil {
		kept[h.Blocks[proposal.Vote.Block]] = true
	}
	for hash, block := range h.Blocks {
		if !kept[block] && h.Certified(hash) == nil {
			delete(h.Blocks, hash)
			h.OnDropped(hash)
		}
	}
}

// Holds reports whether a block is valid here, or has all its parts here and only needs time.
func (h *Height) Holds(hash chain.Hash) bool {
	return h.Blocks[hash] != nil || h.Round.Block.MayBecome(hash) && h.Round.Block.IsWhole()
}

// Certified returns a certificate that vouches for a block, or nil. The lock is preferred, since
// those who prepared a block are sure to hold it.
func (h *Height) Certified(hash chain.Hash) *chain.Certificate {
	for _, certificate := range []*chain.Certificate{h.Lock(), h.Final(), h.PendingLock()} {
		if certificate != nil && certificate.Block == hash {
			return certificate
		}
	}
	return nil
}

// HasProposedBlock reports whether the round has a proposal whose block is valid here.
func (h *Height) HasProposedBlock() bool {
	proposal := h.Round.Block.Proposal()
	return proposal != nil && h.Blocks[proposal.Vote.Block] != nil
}

// IsProposalCertified reports whether the round has a proposal for whose block a quorum has vouched.
func (h *Height) IsProposalCertified() bool {
	proposal := h.Round.Block.Proposal()
	return proposal != nil && h.Certified(proposal.Vote.Block) != nil
}

// PutsOff holds back a late round's prepare certificate until its block is here. Its signers may all have dropped that
// block, and a third that was locked on it could then never vote again. To the rules this is only a late message.
// At an abandoned height it does so in every round, and passes over a commit certificate, which comes again with its block.
func (h *Height) PutsOff(certificate *chain.Certificate) bool {
	switch {
	case certificate.Kind == chain.KindSkip || h.Blocks[certificate.Block] != nil:
		return false
	case certificate.Kind == chain.KindCommit:
		return h.Abandoned
	case certificate.Round < voted.KeptRounds && !h.Abandoned:
		return false
	}
	// One whose block is lost must not displace the one that the leader has shown.
	pending, proposal := h.PendingLock(), h.Round.Block.Proposal()
	if pending == nil || proposal == nil || proposal.Vote.Block != pending.Block {
		h.Round.putOff = certificate
	}
	return true
}

// PendingLock returns the certificate that waits for its block to become the lock, or nil.
func (h *Height) PendingLock() *chain.Certificate {
	if h.Round == nil || h.Round.putOff == nil || !h.Needs(h.Round.putOff.Statement) {
		return nil
	}
	return h.Round.putOff
}
