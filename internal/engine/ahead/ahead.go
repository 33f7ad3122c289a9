// Package ahead lets a quick ledger's blocks cross the world while their parents are still being decided.
//
// Say that a quorum decides a block in 110 ms, and the leader is 100 ms away. If it waited for each block to be final, it would
// make one in 310 ms. So it sends the parts and the outline of up to wire.MostAhead further heights. Those name no parent and
// are no votes: a validator holds them until it gets there, and then runs them on whatever block is final.
//
// Without quick blocks, only the next leader of a busy ledger deals ahead (heir.go).
//
// Package voter may prepare the first of them early. Parts that turn out not to fit cost their leader the round.
package ahead

import (
	"cmp"
	"maps"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/lead"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/p2p/wire"
)

// Blocks are those that a node has to do with above its height, as their leader or as a helper.
type Blocks struct {
	*part.Env
	// New starts the block of a position, with the validators of h.
	New func(h *height.Height, at chain.Position, leader int) *roundblock.Block
	// Offers are the transactions that this validator holds for its own blocks.
	Offers *mempool.Pool

	// lead is this validator's progress through a turn, or nil. own has what it has dealt, by height.
	lead *lead.Leader
	turn uint64
	own  map[uint64]*roundblock.Block
	// helped only bounds what a leader can have this node pass on.
	helped map[place]*roundblock.Block
	// children are candidates for an early vote.
	children map[place]*roundblock.Block
	// inherited is what another heir has dealt for the next height. copies are the offers that this one must leave out.
	inherited *roundblock.Block
	copies    map[chain.TxID]bool
	// reach is the highest height that a leader may have dealt ahead, as far as this node has seen the term.
	reach uint64
}

type place struct {
	height uint64
	leader int
}

// Enter returns the block of the round that h has reached and, if this validator leads it, its progress.
func (b *Blocks) Enter(h *height.Height, now time.Duration) (*roundblock.Block, *lead.Leader) {
	if h.Parent.Gap() > 0 {
		b.reach = h.Number + wire.MostAhead
	}
	at, leads := h.Position(), h.Leader() == h.Self
	block := cmp.Or(b.takeInherited(h, now), b.adopt(h))
	if own := b.own[h.Number]; leads && at.Round == 0 && own != nil && !own.IsInherited() && restsOn(own, h) {
		block = own
		delete(b.own, h.Number)
	}
	dealt := len(b.own)
	maps.DeleteFunc(b.own, func(number uint64, _ *roundblock.Block) bool { return number <= h.Number })
	maps.DeleteFunc(b.helped, func(p place, _ *roundblock.Block) bool { return p.height <= h.Number })
	// A new start reads the pool afresh, and so finds what was dealt in vain.
	if len(b.own) < dealt || b.turn < h.Turn || b.turn == h.Turn && block == nil && b.lead != nil && b.lead.Opened() {
		b.lead = nil
	}
	if block == nil {
		block = b.New(h, at, h.Leader())
	}
	switch {
	case !leads:
		return block, nil
	case at.Round > 0:
		return block, lead.New(b.Pace, now)
	default:
		return block, b.leadOf(h.Turn, now)
	}
}

func (b *Blocks) leadOf(turn uint64, now time.Duration) *lead.Leader {
	if b.lead == nil || b.turn != turn {
		b.lead, b.turn = lead.New(b.Pace, now), turn
	}
	return b.lead
}

// A Target is a block that a leader is filling.
type Target struct {
	*roundblock.Block
	Lead *lead.Leader
	// Place counts its leader's earlier blocks in its turn, which may be the one after that of the node's height.
	Place      uint64
	IsNextTurn bool
	// IsInherited means that its leader is the heir. Copies are then the offers that the undecided parent holds.
	IsInherited bool
	Copies      map[chain.TxID]bool
}

// Next returns the block above h that this validator may fill, if there is one.
func (b *Blocks) Next(h *height.Height, now time.Duration) (_ Target, found bool) {
	first, from, turn := h.Parent.LastFull().Height+1, h.Number+1, h.Turn
	switch outline := h.Round.Block.Outline(); {
	case h.Round.Round > 0 || h.Self < 0:
		return Target{}, false
	case h.Leads() && outline != nil && outline.IsQuick() && !h.Round.Lead.Ended():
	// After its own turn it waits, since the pool still holds all that it has dealt. And it believes no end that is far too
	// early, or a faulty leader could have it stamp blocks that are stale when their turn comes.
	case !h.Leads() && h.EndsAt >= h.Number && h.Successor() == h.Self && now >= h.OnGrid-b.Pace.Period()/4:
		first, from, turn = h.EndsAt+1, h.EndsAt+1, h.Turn+1
	default:
		return Target{}, false
	}
	for number := from; number <= h.Number+wire.MostAhead; number++ {
		if b.own[number] == nil {
			if b.own == nil {
				b.own = map[uint64]*roundblock.Block{}
			}
			b.own[number] = b.New(h, chain.Position{Height: number}, h.Self)
		}
		if block := b.own[number]; block.Outline() == nil {
			return Target{Block: block, Lead: b.leadOf(turn, now), Place: number - first, IsNextTurn: turn > h.Turn}, true
		}
	}
	return Target{}, false
}

// MayBeStale reports whether an honest peer may bring the word of another than the leader of the round of h. That one
// dealt it ahead, and then lost its turn.
func (b *Blocks) MayBeStale(h *height.Height) bool { return h.Round.Round == 0 && h.Number <= b.reach }

// Shows returns the height that an honest peer has surely reached if it sends a message of some position.
func (b *Blocks) Shows(h *height.Height, m *wire.Message, at chain.Position) uint64 {
	if word := m.Word(); m.EarlyVote != nil || word != nil && word.IsAhead {
		return max(at.Height, 1) - 1
	}
	if at.Height <= h.Number || at.Round > 0 || m.Shard == nil && m.Part == nil && (m.Proposal == nil || !m.Proposal.IsOutline()) {
		return at.Height
	}
	least := h.Number
	if b.reach <= h.Number {
		// Only a block that this node lacks could have let the leader go ahead.
		least++
	}
	return max(at.Height, least+wire.MostAhead) - wire.MostAhead
}

// OnEarly looks at a message that will be held for a later height. It passes on a shard that cannot wait for that, and
// notes where the turn ends.
func (b *Blocks) OnEarly(h *height.Height, p *peerset.Peer, m *wire.Message, at chain.Position) {
	if isInherited(h, m) {
		b.gatherInherited(h, p, m)
	}
	if h.Parent.Gap() == 0 || at.Round > 0 || p.Seat < 0 {
		return
	}
	switch leads := p.Seat == h.Schedule.Leader(0); {
	case m.Proposal != nil && leads:
		h.NoteProposal(m.Proposal)
	case m.Shard != nil && m.Shard.PassOn && at.Height <= h.Number+wire.MostAhead && (leads || p.Seat == h.Successor()):
		key := place{at.Height, p.Seat}
		if b.helped[key] == nil {
			if b.helped == nil {
				b.helped = map[place]*roundblock.Block{}
			}
			b.helped[key] = b.New(h, at, p.Seat)
		}
		// Any fault in it is found again at its height.
		onward, _ := b.helped[key].OnPart(&m.Shard.Of, m.Shard, p, b.Uptime())
		b.Out.Post(onward...)
		m.Shard.PassOn = false
	}
}
