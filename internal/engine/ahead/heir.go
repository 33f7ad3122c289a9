package ahead

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/verify"
	"harbor/internal/p2p/wire"
)

// This file keeps a busy ledger's links and cores at work while a block is voted on and saved, if it has no quick blocks.
// The heir, who leads the next height, starts to deal as soon as it has run that block, and the others check its parts.
// Only the opening must wait, since it records who has committed the parent.

// busyBytes is the size of block after which the next is worth dealing ahead.
const busyBytes = 2 << 20

// heirOf returns the seat that leads first after h, or −1.
func heirOf(h *height.Height) int {
	if h.Parent.Gap() > 0 || h.Parent.Rota == nil {
		return -1
	}
	seat, isMember := h.Set.ByName(h.Parent.Rota.Coming[1])
	if !isMember {
		return -1
	}
	return seat
}

// Inherited returns the next height's block if this validator should fill it now.
func (b *Blocks) Inherited(h *height.Height, now time.Duration) (_ Target, found bool) {
	// After its own turn a validator waits, since its pool still holds all that it has dealt.
	if h.Self < 0 || h.Leads() || h.Round.Round > 0 || h.Round.Block.State() != roundblock.Valid || h.Behind {
		return Target{}, false
	}
	parent, due := h.Round.Block.Run().Result, h.OnGrid+b.Pace.Period()
	if len(parent.Block.Body) < busyBytes || now > due-b.Pace.Period()/4 || heirOf(h) != h.Self {
		return Target{}, false
	}
	block := b.own[h.Number+1]
	if block == nil {
		next := parent.Head()
		if next.Gap() > 0 || next.Schedule(0).Leader(0) != h.Self || next.NextSigners.Members()[h.Self].Key != h.Member(h.Self).Key {
			return Target{}, false
		}
		block = b.New(h, chain.Position{Height: h.Number + 1}, h.Self)
		b.own, b.copies = map[uint64]*roundblock.Block{h.Number + 1: block}, nil
		b.findCopies(block, h.Round.Block.Run().CheckedTxs())
	}
	return Target{Block: block, Lead: b.leadOf(h.Turn+1, now), IsInherited: true, Copies: b.copies}, b.copies != nil
}

// findCopies has a job find the offers that the parent holds. Near a cutoff, entry nodes send to both leaders.
func (b *Blocks) findCopies(block *roundblock.Block, parents []*chain.Tx) {
	copies := map[chain.TxID]bool{}
	b.Background(func() {
		for _, tx := range parents {
			if b.Offers.Has(tx.ID) {
				copies[tx.ID] = true
			}
		}
	}, func() {
		if b.own[block.Stream().Position().Height] == block {
			b.copies = copies
		}
	})
}

// isInherited reports whether a message has a part that the heir of h may have dealt ahead.
func isInherited(h *height.Height, m *wire.Message) bool {
	word := m.Word()
	return word != nil && word.IsAhead && word.Position == chain.Position{Height: h.Number + 1} && heirOf(h) >= 0
}

// gatherInherited takes such a part, and passes on a shard if the heir asks. Any fault in it is found again at its height.
func (b *Blocks) gatherInherited(h *height.Height, p *peerset.Peer, m *wire.Message) {
	heir := heirOf(h)
	if heir == h.Self || p.Seat < 0 {
		return
	}
	if b.inherited == nil {
		b.inherited = b.New(h, m.Word().Position, heir)
	}
	onward, _ := b.inherited.OnPart(m.Word(), m.Shard, p, b.Uptime())
	b.Out.Post(onward...)
}

// CheckInherited checks up to so many bytes of the heir's parts, once the block of h no longer needs the cores.
func (b *Blocks) CheckInherited(h *height.Height, mostBytes int) {
	if b.inherited != nil && (h.Round.Block.State().IsVerdict() || h.Saving) {
		b.inherited.Follow(mostBytes, false)
	}
}

// takeInherited returns what has been dealt ahead for the first round of h, by this validator or to it, or nil.
func (b *Blocks) takeInherited(h *height.Height, now time.Duration) *roundblock.Block {
	if h.Round != nil {
		return nil
	}
	block := b.inherited
	if own := b.own[h.Number]; own != nil && own.IsInherited() {
		block = own
	}
	b.inherited = nil
	if block == nil || !block.Stream().IsOf(h.Position(), h.Leader(), h.Member(h.Leader()).Key) {
		return nil
	}
	delete(b.own, h.Number)
	block.Rebase(verify.Parent{Head: h.Parent, Commit: h.FullCommit}, now)
	return block
}
