package closing

import (
	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
)

// Locked returns the header of a retired ledger's next block, if that may have been final and this node can run it.
// A vote may then end the ledger there.
//
// Readers tell an undone block by its height, so no other block may have been final at that one. It would have needed a
// later lock at some member of any group with over a third of the power. So such a group must remember none.
func (c *Closer) Locked(h *height.Height) *chain.Header {
	lock := h.Lock()
	if lock == nil || h.Blocks[lock.Block] == nil || !c.Seat.Retired() || c.Seat.EndedBy(h.Parent.Height) {
		return nil
	}
	witnesses := map[int]bool{}
	if h.Self >= 0 && !c.Seat.Restart.HasLostData() && c.Seat.Position(h).Height == h.Number {
		witnesses[h.Self] = true
	}
	for _, p := range c.Seat.Peers.All() {
		if p.Seat >= 0 && p.Intact && p.Claimed == h.Number && p.LockRank <= consensus.Rank(lock, h.Number) {
			witnesses[p.Seat] = true
		}
	}
	var power uint64
	for seat := range witnesses {
		power += h.Member(seat).Power
	}
	if !h.Set.IsOverThird(power) {
		return nil
	}
	return &h.Blocks[lock.Block].Header
}
