package propose

import (
	"maps"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/ahead"
	"harbor/internal/engine/height"
	"harbor/internal/engine/lead"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/voting"
	"harbor/internal/p2p/wire"
)

// This file is what a turn's first leader does on a quick ledger: it ends a block whenever transactions wait and the gap has
// passed. The first block that is not due before the turn is, is the full one.

// quickState is what a leader remembers for that.
type quickState struct {
	// cutAt is when this validator last ended a quick block.
	cutAt time.Duration
	// turnBytes is the size of the open turn's final blocks, and lastTurnBytes that of the turn before.
	turnBytes, lastTurnBytes int
	// quorumTrip is the round trip within which a quorum lies, as measured in a turn.
	quorumTrip time.Duration
	measuredIn uint64
}

func (q *quickState) count(block *chain.Block, txs [][]byte) {
	if q.turnBytes += len(block.Body) - chain.TxsOffset(block.Body, txs); !block.IsQuick() {
		q.turnBytes, q.lastTurnBytes = 0, q.turnBytes
	}
}

// target returns the block that this validator is to fill: the round's own or, once that has its outline, a later one.
func (p *Proposer) target(h *height.Height, now time.Duration) (_ ahead.Target, found bool) {
	if h.Leads() && h.Round.Block.Outline() == nil {
		t := ahead.Target{Block: h.Round.Block, Lead: h.Round.Lead}
		if h.Round.Round == 0 {
			t.Place = h.Parent.Height - h.Parent.LastFull().Height
		}
		return t, p.Builds(h)
	}
	// Riders are brought only the round's own block. And a ledger whose blocks are slow has no use for a queue of them.
	if p.Pace.Gap() == 0 || p.Router.Carrier.HasRiders() || p.Pace.Cycle() > p.Pace.Period()/3 || h.Signed(chain.KindSkip) || h.IsHistory() ||
		h.FullCommit == nil || !p.Seat.IsSeated(h) || p.IsHalted(h.Parent) {
		return ahead.Target{}, false
	}
	return p.Ahead.Next(h, now)
}

// plan returns what the leader goes by, and when it may end the target as a quick block, or pace.Never.
func (p *Proposer) plan(h *height.Height, t ahead.Target, now time.Duration) (m lead.Moment, quickAt time.Duration) {
	due := h.RoundStart()
	if p.Pace.Gap() == 0 || h.Round.Round > 0 {
		return p.moment(h, t, due), pace.Never
	}
	quickAt = p.nextCut(h, t.Stream().Position().Height-h.Number)
	if p.gap(h) > max(p.Pace.Gap(), p.Pace.Period()/3) {
		// So few quick blocks would gain too little, and only one that is streamed keeps full links and cores busy.
		return p.moment(h, t, due), pace.Never
	}
	if t.IsNextTurn {
		due = max(h.OnGrid, now-p.Pace.Period()/2) + p.Pace.Period()
	}
	m = p.moment(h, t, max(due, quickAt))
	isLight := !m.Scarce && t.Lead.IsLight(m.Window) && p.lastTurnBytes <= m.Window/2
	if isLight && t.Place > 0 {
		// An opening of its own would shut out the last quick block.
		m.OpenFrom = m.Due
	}
	if !isLight || t.Lead.Opened() || max(quickAt, now) >= m.Due || t.Place >= h.Parent.MostQuickBlocks() || max(h.Stamp, p.Now()) >= h.Parent.LeaseEnd {
		return m, pace.Never
	}
	return m, quickAt
}

// nextCut returns the earliest that a block should leave, while so many before it are undecided. It should reach the quorum just as that has
// decided the last of them. Any sooner it would queue, and its transactions would be older for nothing.
//
// A leader among the quorum thus waits until the parent is final or due to be, and a distant one does not.
func (p *Proposer) nextCut(h *height.Height, undecided uint64) time.Duration {
	gap, cycle := p.gap(h), p.Pace.Cycle()
	if undecided == 0 {
		return p.cutAt + gap
	}
	ownSpan := max(cycle, p.quorumTrip+cycle/4)
	return max(p.cutAt+max(gap, cycle), h.OpenedAt+time.Duration(undecided+1)*cycle-ownSpan)
}

// busyShare keeps validators at work on quick blocks for at most one part in so many of their time.
const busyShare = 3

// gap returns the ledger's, or a wider one. What distance does not explain of a cycle is work, or a wait for a core, a disk or a link.
func (p *Proposer) gap(h *height.Height) time.Duration {
	if p.measuredIn != h.Turn {
		p.quorumTrip, p.measuredIn = p.tripToQuorum(h), h.Turn
	}
	return max(p.Pace.Gap(), busyShare*(p.Pace.Cycle()-p.quorumTrip))
}

// tripToQuorum counts only those who attend.
func (p *Proposer) tripToQuorum(h *height.Height) time.Duration {
	powers := map[time.Duration]uint64{}
	for seat, member := range h.Set.Members() {
		if hasJustSigned(h, member.Name) {
			powers[p.Rider.TripTo(seat)] += member.Power
		}
	}
	var power uint64
	for _, trip := range slices.Sorted(maps.Keys(powers)) {
		if power += powers[trip]; h.Set.IsQuorum(power) {
			return trip
		}
	}
	return 0
}

// quickOpening stamps a quick block with the present time.
func (p *Proposer) quickOpening(h *height.Height) *wire.Opening {
	return &wire.Opening{Time: p.AgreedTime(), Deliveries: p.Prover.Mark(h.Parent, nil)}
}

// outline ends a block that this validator will not wait to run. A turn keeps its collectors, since each new one costs everybody a ping.
func (p *Proposer) outline(h *height.Height, t ahead.Target, isQuick bool, now time.Duration) {
	outline := &wire.Proposal{
		Vote:  chain.Vote{Statement: chain.Statement{Kind: chain.KindProposal, Position: t.Stream().Position()}, Signer: uint16(h.Self)},
		Parts: uint8(t.Stream().Len()), Collectors: voting.Collectors(p.helpers(h, 0, isAround)), Spare: wire.TurnGoesOn,
	}
	if p.cutAt = now; !isQuick {
		outline.Spare = p.spare(h)
	}
	h.NoteProposal(outline)
	t.TakeOutline(outline, p.Now(), now)
	// Its seal comes after those of its parts, so it cannot overtake them.
	p.Seat.Pen.Seal(h.Set, outline.Sealed(), func(seal chain.Signature) {
		outline.Seal = seal
		p.Router.Propose(outline)
	})
}
