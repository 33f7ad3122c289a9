package propose

import (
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
	distances                distances
	handover                 handover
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
	if t, found := p.Ahead.Inherited(h, now); found {
		return t, p.Seat.TakesPart(h) && !p.makesOnlyEmptyBlocks(h)
	}
	// A ledger whose blocks are slow has no use for a queue of them.
	if p.Pace.Gap() == 0 || p.Pace.Cycle() > p.Pace.Period()/3 || h.Signed(chain.KindSkip) || h.IsHistory() ||
		h.FullCommit == nil || !p.Seat.IsSeated(h) || p.IsHalted(h.Parent) {
		return ahead.Target{}, false
	}
	return p.Ahead.Next(h, now)
}

// plan returns what the leader goes by, and when it may end the target as a quick block, or pace.Never.
func (p *Proposer) plan(h *height.Height, t ahead.Target, now time.Duration) (m lead.Moment, quickAt time.Duration) {
	if t.IsInherited {
		m = p.moment(h, t, h.OnGrid+p.Pace.Period())
		m.OpenFrom = m.Due
		return m, pace.Never
	}
	due := h.RoundStart()
	if p.Pace.Gap() == 0 || h.Round.Round > 0 {
		return p.moment(h, t, due), pace.Never
	}
	undecided := t.Stream().Position().Height - h.Number
	quickAt = p.nextCut(h, undecided)
	if !p.affords(h, fewestOverlapped) {
		m = p.moment(h, t, due)
		return m, p.halfway(h, t, p.isLight(t, m) && p.affords(h, 2), now)
	}
	if t.IsNextTurn {
		due = max(h.OnGrid, now-p.Pace.Period()/2) + p.Pace.Period()
	}
	// Voters know nothing of this leader's gap, and skip it one patience after the full block is due.
	latest := due + p.Pace.LedgersPatience()/2
	fullAt := max(due, quickAt)
	// Their wait for a block begins only once its parent is final.
	if undecided == 0 {
		fullAt = min(fullAt, latest)
	}
	m = p.moment(h, t, fullAt)
	isLight := p.isLight(t, m)
	if isLight && t.Place > 0 {
		// An opening of its own would shut out the last quick block.
		m.OpenFrom = m.Due
	}
	if !isLight {
		return m, p.halfway(h, t, false, now)
	}
	quickAt = max(quickAt, p.firstCut(h, t, now))
	cutAt := max(quickAt, now)
	leavesGap := cutAt < m.Due && cutAt+p.Pace.Gap() <= max(m.Due, latest)
	if !p.mayBeQuick(h, t) || !leavesGap || undecided > 0 && p.isStuck(h, now) {
		return m, pace.Never
	}
	return m, quickAt
}

// isLight is false where the turn should be one streamed block, which alone keeps full links and cores at work.
func (p *Proposer) isLight(t ahead.Target, m lead.Moment) bool {
	return !m.Scarce && t.Lead.IsLight(m.Window) && p.lastTurnBytes <= m.Window/2
}

func (p *Proposer) mayBeQuick(h *height.Height, t ahead.Target) bool {
	return !t.Lead.Opened() && t.Place < h.Parent.MostQuickBlocks() && max(h.Stamp, p.Now()) < h.Parent.LeaseEnd
}

// halfway is when a busy leader ends a quick block, or pace.Never. The turn after a skipped round may last two periods,
// and a ledger without the term would have had a block in between. Any other turn needs room for two blocks.
func (p *Proposer) halfway(h *height.Height, t ahead.Target, hasRoomForTwo bool, now time.Duration) time.Duration {
	period := p.Pace.Period()
	switch {
	case h.FullCommit == nil || t.IsNextTurn || !p.mayBeQuick(h, t):
		return pace.Never
	case h.FullCommit.Round > 0 && t.Place == 0 && now <= h.OnGrid-period/2:
		return h.OnGrid - period
	case hasRoomForTwo && t.Block == h.Round.Block && max(now, p.cutAt+period/2) <= h.OnGrid-period/4:
		return max(h.OnGrid-period/2, p.cutAt+p.Pace.Gap())
	default:
		return pace.Never
	}
}

// quickOpening stamps a quick block with the present time.
func (p *Proposer) quickOpening(h *height.Height) *wire.Opening {
	return &wire.Opening{Time: p.AgreedTime(), Deliveries: p.Prover.Mark(h.Parent, nil)}
}

// outline ends a block that this validator will not wait to run. A turn keeps its collectors, since each new one costs everybody a ping.
func (p *Proposer) outline(h *height.Height, t ahead.Target, isQuick bool, now time.Duration) {
	outline := &wire.Proposal{
		Vote:  chain.Vote{Statement: chain.Statement{Kind: chain.KindProposal, Position: t.Stream().Position()}, Signer: uint16(h.Self)},
		Parts: uint8(t.Stream().Len()), Collectors: voting.QuickCollectors(p.helpers(h, 0, isAround)), Spare: wire.TurnGoesOn,
	}
	if p.cutAt = now; !isQuick {
		outline.Spare = p.spare(h)
	}
	h.NoteProposal(outline)
	t.TakeOutline(outline, p.Now(), now)
	// Its seal comes after those of its parts, so it cannot overtake them.
	t.Stream().AfterCuts(func() {
		p.Seat.Pen.Seal(h.Set, outline.Sealed(), func(seal chain.Signature) {
			outline.Seal = seal
			p.Router.Propose(outline)
		})
	})
}
