// Package propose makes the block of a round that this validator leads.
//
//  1. It greets everyone with an empty part, so that those who do not hear it have time to find a carrier.
//  2. It streams the transactions that it has been offered, as parts. Package lead says when to cut each.
//  3. One part opens the block, with its time, attendance and deliveries. Every node then starts to run it.
//  4. Once the last part has been run here too, the voter signs the header, and this part completes the Proposal.
//
// On a quick ledger the stream may be cut into several blocks, each with an outline in place of the signed header (quick.go).
//
// Nothing here bears on safety: every validator checks and runs the block for itself.
package propose

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/consensus"
	"harbor/internal/engine/ahead"
	"harbor/internal/engine/attendance"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/height"
	"harbor/internal/engine/lead"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/prove"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/route"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/verify"
	"harbor/internal/engine/voting"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// A Proposer makes one validator's blocks.
type Proposer struct {
	*part.Env
	Seat       *seat.Seat
	Router     *route.Router
	Rider      *carry.Rider
	Window     *flow.Window
	Offers     *mempool.Pool
	Checker    *verify.Intake
	Deliveries *mempool.Deliveries
	Prover     *prove.Prover
	Ahead      *ahead.Blocks
	Review     *spread.Review

	// exhausted means that the newest block ran out of work.
	exhausted bool
	quickState
}

// OnFinal takes a block that has been saved.
func (p *Proposer) OnFinal(executed *ledger.Executed) {
	p.exhausted = executed.IsExhausted()
	p.count(executed.Block, executed.Body.Txs)
}

// Builds reports whether this validator is to make a new block in the current round.
func (p *Proposer) Builds(h *height.Height) bool {
	return h.Leads() && !h.Round.Block.State().IsVerdict() && h.Lock() == nil && h.Final() == nil && (h.FullCommit != nil || h.Number == 1) &&
		!h.Signed(chain.KindPrepare) && !h.Signed(chain.KindSkip) && !h.Signed(chain.KindProposal) && p.Seat.TakesPart(h) && p.Seat.MaySign(h) && p.CanBuild(h)
}

// CanBuild reports whether any new block of h could be valid.
func (p *Proposer) CanBuild(h *height.Height) bool {
	parent, now := h.Parent, p.TimeAfter(h.Parent)
	return (now <= parent.LeaseEnd || p.Deliveries.HasPacket()) && (!parent.Retiring || now <= parent.RetireAt) && !p.IsInTheFuture(parent)
}

// IsInTheFuture reports whether most validators would refuse any stamp that follows that of head, as after
// their clocks have been set back. Rounds would then only pile up blocks.
func (p *Proposer) IsInTheFuture(head *ledger.Head) bool {
	isFutureBy := func(clock chain.Time) bool { return head.Time.Since(clock) >= head.Settings.ClockAllowance }
	return isFutureBy(p.Now()) && isFutureBy(p.AgreedTime())
}

func (p *Proposer) makesOnlyEmptyBlocks(h *height.Height) bool {
	return h.Abandoned || h.Failed >= seat.MostKeptBlocks || p.Seat.KeepsEnough(h)
}

func (p *Proposer) moment(h *height.Height, t ahead.Target, start time.Duration) lead.Moment {
	opensFrom := attendance.OpensFrom(h)
	due := max(start, opensFrom)
	moment := lead.Moment{
		Due: due, Delay: due - start, OpenFrom: opensFrom, Work: p.Window.Work, Sending: p.Window.Sending, Part: t.Stream().PartBytes(),
		Scarce: p.exhausted, Checking: p.Checker.HoldsFrom(due, p.appetite(h)), Lot: lead.LotOf(h.Turn),
	}
	if !p.makesOnlyEmptyBlocks(h) {
		moment.Window, moment.Proven = p.Window.BlockBytes(h.Failed, p.Uptime()), p.Window.ProvenBytes(p.Uptime())
		moment.Backlog, moment.AtOnce = p.Window.BacklogBytes(moment.Window), p.Window.AtOnce(moment.Window)
		// In an overload something is always being checked, so every block would wait for it.
		moment.Checking = moment.Checking && !p.Window.IsOverloaded()
	}
	return moment
}

// appetite says for what a block of this validator has more room than it holds checked.
func (p *Proposer) appetite(h *height.Height) verify.Appetite {
	if leader := h.Round.Lead; leader != nil && !leader.Ended() {
		return leader.Appetite()
	}
	// A block with an outline may have another after it.
	if h.Round.Lead != nil && h.Round.Block.Outline() == nil && !h.LeadsSoon() {
		return verify.Appetite{IsSated: true}
	}
	return verify.Appetite{Fresh: p.Offers.Bytes() < p.Window.OwnBytes()}
}

// CheckForwards has forwarded transactions checked in time for their block, unless a block that is due needs the processor.
func (p *Proposer) CheckForwards(h *height.Height, alarm *pace.Alarm) {
	if h.Round.Block.State() == roundblock.Closing && h.Final() == nil && !p.Window.HasSecondCore() &&
		!alarm.Reached(h.RoundStart()+p.Pace.Patience()) {
		return
	}
	neededAt := pace.Never
	if t, found := p.target(h, alarm.Now); found {
		moment, quickAt := p.plan(h, t, alarm.Now)
		neededAt = min(t.Lead.NeededAt(moment), quickAt)
	} else if p.Router.Carrier.HasRiders() {
		neededAt = h.RoundStart() - pace.LongestTrip/4
	}
	p.Checker.Advance(neededAt, p.appetite(h), alarm)
}

// Advance sends this leader's next part if one is due, and reports whether it did.
func (p *Proposer) Advance(h *height.Height, alarm *pace.Alarm) bool {
	t, found := p.target(h, alarm.Now)
	if !found || h.RoundStart() == consensus.Forever {
		return false
	}
	if t.Place == 0 {
		p.greet(h, t)
	}
	var cut lead.Cut
	moment, quickAt := p.plan(h, t, alarm.Now)
	isQuick := quickAt != pace.Never
	if isQuick {
		cut, isQuick = t.Lead.Quick(p.Offers, moment, quickAt, t.HasTxs(), alarm)
	}
	due := isQuick
	if !due && !t.IsNextTurn {
		cut, due = t.Lead.Next(p.Offers, moment, alarm)
	}
	if !due {
		return false
	}
	if cut.Opens && cut.Ends && t.Place > 0 {
		cut.Haste = spread.Only
	} else if quickAt != pace.Never {
		cut.Haste = max(cut.Haste, spread.Late)
	}
	if cut.Ends {
		t.Trace.Bound = p.bound(h, t, isQuick)
	}
	p.dealCut(h, t, cut, isQuick)
	if p.Window.Raise(h.RoundStart(), alarm.Now); cut.Ends {
		if t.End(); isQuick || t.Place > 0 {
			p.outline(h, t, isQuick, alarm.Now)
		}
	}
	return true
}

// bound names, for the trace, what has kept a block that ends now from being larger.
func (p *Proposer) bound(h *height.Height, t ahead.Target, isQuick bool) string {
	switch {
	case isQuick:
		return "a quick block"
	case p.makesOnlyEmptyBlocks(h):
		return "failed rounds"
	default:
		return t.Lead.Bound(p.Window.Limit(h.Failed), p.Checker.FreshBytes())
	}
}

// greet goes before any part that helpers bring long before the proposal. Whoever has such a part alone takes its link for cut.
func (p *Proposer) greet(h *height.Height, t ahead.Target) {
	if t.Stream().Len() == 0 && p.Pace.Greets() {
		p.deal(h, t, &verify.Part{}, peerset.Helpers{}, spread.Early)
	}
}

func (p *Proposer) dealCut(h *height.Height, t ahead.Target, cut lead.Cut, isQuick bool) {
	next, stamp := &verify.Part{Checked: true}, h.Stamp
	if isQuick {
		next.Opening = p.quickOpening(h)
	} else if cut.Opens {
		next.Opening = p.opening(h)
	}
	if h.Parent.Gap() > 0 {
		stamp = p.AgreedTime()
	}
	// Every validator would check what has expired by the block's time, only to leave it out.
	next.Txs = slices.DeleteFunc(mempool.TxsOf(cut.Entries), func(tx *chain.Tx) bool { return tx.Guard.Expiry < stamp || t.Copies[tx.ID] })
	hasContents := cut.Opens || len(next.Txs) > 0
	if hasContents && !cut.Ends {
		p.greet(h, t)
	}
	if hasContents || !cut.Ends {
		p.deal(h, t, next, p.helpers(h, t.Place, hasJustSigned), cut.Haste)
	}
}

func (p *Proposer) deal(h *height.Height, t ahead.Target, next *verify.Part, helpers peerset.Helpers, haste spread.Haste) {
	round := h.Round
	t.Deal(next, helpers, haste, func(letters []outbox.Letter) {
		if t.Block != round.Block || h.Round == round && !h.Saving {
			p.Router.Deal(t.Stream(), p.Window.Time(letters))
		}
	})
}

// opening stamps the block with the time at which it will be due.
func (p *Proposer) opening(h *height.Height) *wire.Opening {
	due := p.AgreedTime().Add(chain.DurationOf(max(h.RoundStart()-p.Uptime(), 0)))
	o := &wire.Opening{Time: max(due, h.Parent.Time+1)}
	if h.Round.Round == 0 {
		o.Rules = ledger.QuorumRules(h.Set, p.Peers.RulesOf)
	}
	if h.FullCommit != nil {
		o.Attendance = h.FullTally.Attendance(h.FullCommit)
	}
	// A halted ledger has no valid block without a packet.
	if p.makesOnlyEmptyBlocks(h) && !p.IsHalted(h.Parent) {
		return o
	}
	room := chain.MaxBlockDeliveryBytes
	for _, delivery := range mempool.ShedProofs(p.Deliveries.Fairest(h.Number), h.Number) {
		if size := len(codec.Encode(delivery)); size <= room {
			o.Deliveries, room = append(o.Deliveries, *delivery), room-size
		}
	}
	o.Deliveries = p.Prover.Mark(h.Parent, o.Deliveries)
	return o
}

// OnVoid takes the cause for which this validator's own block came to nothing. One that was dealt ahead may just not fit its parent.
func (p *Proposer) OnVoid(h *height.Height, cause error) {
	if errors.Is(cause, ledger.ErrHalted) || errors.Is(cause, ledger.ErrRetired) {
		// The lease ended, or the packet went stale, since this leader began its block.
		*p.Deliveries = mempool.Deliveries{}
	} else if !h.Round.Block.IsAhead() {
		p.Fail(fmt.Errorf("building block %d: %w", h.Number, cause))
	}
}

// Proposal returns the proposal of the block that was just built, or of the lock's. It is yet to be signed and sealed.
func (p *Proposer) Proposal(h *height.Height, statement chain.Statement) *wire.Proposal {
	proposal := &wire.Proposal{Vote: chain.Vote{Statement: statement}, Header: h.Blocks[statement.Block].Header, Lock: h.Lock()}
	if proposal.Lock == nil {
		proposal.Parts, proposal.Spare = uint8(h.Round.Block.Stream().Len()), p.spare(h)
	}
	proposal.Collectors = voting.Collectors(p.helpers(h, 0, isAround))
	return proposal
}

// spare returns the room that this leader's turn has left.
func (p *Proposer) spare(h *height.Height) uint32 {
	return uint32(h.Round.Lead.Spare(p.Checker.FreshBytes()))
}
