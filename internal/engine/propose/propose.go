// Package propose makes the block of a round that this validator leads.
//
//  1. It greets everyone with an empty part, so that those who do not hear it have time to find a carrier.
//  2. It streams the transactions that it has been offered, as parts. Package lead says when to cut each.
//  3. One part opens the block, with its time, attendance and deliveries. Every node then starts to run it.
//  4. Once the last part has been run here too, the voter signs the header, and this part completes the Proposal.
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
	// Waiting returns the bytes of fresh transactions that are meant for the block of a height, and not among the Offers.
	Waiting func(*height.Height) int

	// exhausted means that the newest block ran out of work.
	exhausted bool
}

// OnFinal takes a block that has been saved.
func (p *Proposer) OnFinal(executed *ledger.Executed) { p.exhausted = executed.IsExhausted() }

// Builds reports whether this validator is to make a new block in the current round.
func (p *Proposer) Builds(h *height.Height) bool {
	return h.Leads() && !h.Round.Block.State().IsVerdict() && h.Lock() == nil && h.Final() == nil &&
		!h.Signed(chain.KindSkip) && !h.Signed(chain.KindProposal) && p.Seat.TakesPart(h) && p.Seat.MaySign(h) && p.CanBuild(h)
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
	return h.Failed >= seat.MostKeptBlocks || p.Seat.KeepsEnough(h)
}

func (p *Proposer) moment(h *height.Height) lead.Moment {
	opensFrom := attendance.OpensFrom(h)
	due := max(h.RoundStart(), opensFrom)
	moment := lead.Moment{
		Due: due, Delay: due - h.RoundStart(), OpenFrom: opensFrom, Work: p.Window.Work, Sending: p.Window.Sending, Part: h.Round.Block.Stream().PartBytes(),
		Scarce: p.exhausted, Checking: p.Checker.HoldsFrom(due, p.appetite(h)),
	}
	if !p.makesOnlyEmptyBlocks(h) {
		moment.Window = p.Window.BlockBytes(h.Failed, p.Uptime())
	}
	return moment
}

// appetite says for what a block of this validator has more room than it holds checked.
func (p *Proposer) appetite(h *height.Height) verify.Appetite {
	if leader := h.Round.Lead; leader != nil && !leader.Ended() {
		return leader.Appetite()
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
	if p.Builds(h) {
		neededAt = h.Round.Lead.NeededAt(p.moment(h))
	} else if p.Router.Carrier.HasRiders() {
		neededAt = h.RoundStart() - pace.LongestTrip/4
	}
	p.Checker.Advance(neededAt, p.appetite(h), alarm)
}

// Advance sends this leader's next part if one is due, and reports whether it did.
func (p *Proposer) Advance(h *height.Height, alarm *pace.Alarm) bool {
	if !p.Builds(h) || h.RoundStart() == consensus.Forever {
		return false
	}
	block := h.Round.Block
	if block.Stream().Len() == 0 && p.Pace.Greets() {
		p.deal(h, &verify.Part{}, peerset.Helpers{}, spread.Early, alarm.Now)
	}
	cut, due := h.Round.Lead.Next(p.Offers, p.moment(h), alarm)
	if !due {
		return false
	}
	// Every validator would check what has expired by the block's time, only to leave it out.
	next := &verify.Part{Txs: slices.DeleteFunc(mempool.TxsOf(cut.Entries), func(tx *chain.Tx) bool { return tx.Guard.Expiry < h.Stamp }), Checked: true}
	if cut.Opens {
		next.Opening = p.opening(h)
	}
	if cut.Opens || len(next.Txs) > 0 || !cut.Ends {
		p.deal(h, next, p.helpers(h, hasJustSigned), cut.Haste, alarm.Now)
	}
	if p.Window.Raise(h.RoundStart(), alarm.Now); cut.Ends {
		block.End()
	}
	return true
}

func (p *Proposer) deal(h *height.Height, next *verify.Part, helpers peerset.Helpers, haste spread.Haste, now time.Duration) {
	round := h.Round
	err := round.Block.Deal(next, helpers, haste, now, func(letters []outbox.Letter) {
		if h.Round == round && !h.Saving {
			p.Router.Deal(h, p.Window.Time(letters))
		}
	})
	if err != nil {
		p.Fail(fmt.Errorf("cutting block %d: %w", h.Number, err))
	}
}

// opening stamps the block with the time at which it will be due.
func (p *Proposer) opening(h *height.Height) *wire.Opening {
	due := p.AgreedTime().Add(chain.DurationOf(max(h.RoundStart()-p.Uptime(), 0)))
	o := &wire.Opening{Time: max(due, h.Parent.Time+1)}
	if h.Round.Round == 0 {
		o.Rules = ledger.QuorumRules(h.Set, p.Peers.RulesOf)
	}
	if h.ParentCommit != nil {
		o.Attendance = h.ParentTally.Attendance(h.ParentCommit)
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

// OnVoid takes the cause for which this validator's own block came to nothing.
func (p *Proposer) OnVoid(h *height.Height, cause error) {
	if errors.Is(cause, ledger.ErrHalted) || errors.Is(cause, ledger.ErrRetired) {
		// The lease ended, or the packet went stale, since this leader began its block.
		*p.Deliveries = mempool.Deliveries{}
	} else {
		p.Fail(fmt.Errorf("building block %d: %w", h.Number, cause))
	}
}

// Proposal returns the proposal of the block that was just built, or of the lock's. It is yet to be signed and sealed.
func (p *Proposer) Proposal(h *height.Height, statement chain.Statement) *wire.Proposal {
	proposal := &wire.Proposal{Vote: chain.Vote{Statement: statement}, Header: h.Blocks[statement.Block].Header, Lock: h.Lock()}
	if proposal.Lock == nil {
		proposal.Parts, proposal.Spare = uint8(h.Round.Block.Stream().Len()), uint32(h.Round.Lead.Spare(p.Waiting(h)))
	}
	proposal.Collectors = voting.Collectors(p.helpers(h, isAround))
	return proposal
}
