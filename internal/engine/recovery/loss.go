package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/pen"
	"harbor/internal/engine/seat"
	"harbor/internal/p2p/wire"
)

// TellLoss keeps a peer from taking the status that follows as proof that it has missed nothing.
func (r *Recovery) TellLoss(p *peerset.Peer) {
	if r.Seat.Restart.HasLostData() {
		r.toldLoss = true
		r.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Lost: &wire.Lost{}})
	}
}

// TellIdle follows a reply to a peer that may be under R4, on a ledger where no block may ever end that.
func (r *Recovery) TellIdle(h *height.Height, p *peerset.Peer) {
	if p.Intact || !r.IsHalted(h.Parent) && !r.Seat.Retired() {
		return
	}
	at, signed := r.Seat.Position(h), r.Seat.Signed()
	isLocked := signed.Lock != nil && signed.Lock.Height == at.Height
	votes := signed.SignedAt(at)
	if at.Height == h.Number {
		// An early vote on a dead parent is void.
		votes = signed.SignedOn(at, h.Parent.Binding())
	}
	// A standby has no votes to forget at this height. It needs to know only that no block is final there.
	isStandby := at.Height == h.Number && !consensus.Seats(h.Set, p.Keys)
	if !isLocked && (isStandby || len(votes) == 0) {
		r.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Idle: &wire.Idle{Position: at, Lost: r.Seat.Restart.HasLostData()}})
	}
}

// OnIdle takes a peer's word that it is idle, and reports whether this node has a use for that.
func (r *Recovery) OnIdle(p *peerset.Peer, idle *wire.Idle) (counts bool) {
	if !r.Seat.Restart.HasLostData() {
		return false
	}
	for _, key := range p.Keys {
		r.Seat.Restart.OnIdle(key, consensus.Answer{Position: idle.Position, Lost: idle.Lost})
	}
	return true
}

// OnFinal takes the height of a flushed block, which ends R4 if the node was cleared to sign at or below it.
func (r *Recovery) OnFinal(number uint64) {
	if r.Seat.Restart.HasLostData() && !r.Seat.Restart.IsUnsure() {
		r.accountedFor = max(r.accountedFor, number)
	}
	r.Seat.Restart.Recovers(number)
}

// Settle ends R4 where no vote of the node's own will: without a seat, or without blocks. doubted means that the
// validators of h may have nothing left to lose. It keeps the signer up to date with both that and the set.
// It reports, once, that peers must be told that R4 has ended.
func (r *Recovery) Settle(h *height.Height, doubted bool) (mustTell bool) {
	if r.Seat.Restart.IsUnsure() && r.rulesOutRollback(h) {
		r.Seat.Restart.Reassure()
	}
	if r.Seat.Restart.HasLostData() && r.Seat.Position(h) == h.Round.Position && !doubted {
		// The set of an old block may have wiped its disks too, and would clear anything.
		if h.Self < 0 && h.Parent.Time > r.startTime {
			r.Seat.MaySign(h)
		}
		if !h.Behind {
			r.answerForLostKeys(h)
			r.Seat.Restart.Settles(h.Round.Position, h.Set)
		}
	}
	grounds := func() pen.Grounds { return seat.Grounds(h) }
	if !doubted {
		r.Seat.Pen.Follow(h.Number, h.Set, grounds)
	}
	if !r.Seat.Restart.HasLostData() {
		r.Seat.Pen.Recover(grounds)
	}
	mustTell = r.toldLoss && !r.Seat.Restart.HasLostData()
	r.toldLoss = r.toldLoss && !mustTell
	return mustTell
}

// Problem says for whom a validator that does not sign is waiting, if R4 has held it back for a while.
func (r *Recovery) Problem(h *height.Height, stalled, caughtUp bool) string {
	if h.Self < 0 {
		return r.standbyProblem(h, caughtUp)
	}
	hasWaited := stalled || h.Parent.Time > r.startTime.Add(chain.DurationOf(pace.StalledAfter))
	if r.Seat.Restart.IsUnsure() && hasWaited {
		return r.rebootProblem(h)
	}
	if !r.Seat.Restart.HasLostData() || !hasWaited || !r.Seat.TakesPart(h) {
		return ""
	}
	var silent, wiped []string
	for _, member := range h.Set.Members() {
		if answer, answered := r.Seat.Restart.AnswerOf(member.Key); !answered {
			silent = append(silent, member.Name)
		} else if answer.Lost {
			wiped = append(wiped, member.Name)
		}
	}
	problem := "this validator's " + LostRecord + ", so it signs only once over two thirds of the other validators' power has answered it"
	if len(silent) > 0 {
		problem += " (no answer from " + strings.Join(silent, ", ") + ")"
	}
	problem += ", and a third of all power has done so with its record intact"
	if len(wiped) > 0 {
		problem += " (these have lost theirs too: " + strings.Join(wiped, ", ") + ")"
	}
	return problem + "; if that can never be, see `harbor validator moved --help`"
}

// LostRecord is part of each problem that comes from a record in doubt.
const LostRecord = "record of its votes is lost or is a copy"

// standbyProblem does not speak of that command, since no ledger waits for a standby.
func (r *Recovery) standbyProblem(h *height.Height, caughtUp bool) string {
	hasWaited := r.Now().Since(r.startTime).Std() > pace.StalledAfter
	isLevel := caughtUp && !h.Behind && r.Seat.Position(h) == h.Round.Position
	if !r.Seat.Restart.AwaitsAnswers() || r.Seat.Restart.IsUnsure() || !hasWaited || !isLevel || r.Seat.Retired() {
		return ""
	}
	return "this standby's " + LostRecord + ", and it has yet to get over that; until it has, it may be unable to sign if it gets a seat"
}

// LostBlockProblem says so if a stalled height waits for a block that this validator lacks, and not for those who are absent.
func (r *Recovery) LostBlockProblem(h *height.Height, absent []string) string {
	// Only a round's leader seeks the block of a lock, so several must have had their turn.
	const triedRounds = 4
	awaited := cmp.Or(h.Final(), h.Lock())
	if awaited == nil || h.Holds(awaited.Block) || !r.Seat.TakesPart(h) || h.Final() == nil && h.Round.Round < awaited.Round+triedRounds {
		return ""
	}
	var present uint64
	for _, member := range h.Set.Members() {
		if !slices.Contains(absent, member.Name) {
			present += member.Power
		}
	}
	if !h.Set.IsQuorum(present) {
		return ""
	}
	problem := fmt.Sprintf("the ledger waits for block %d, which a quorum has voted for and no peer has supplied; ", h.Number)
	if len(absent) > 0 {
		problem += "look for it first with those who are down (" + strings.Join(absent, ", ") + "); "
	}
	return problem + "if every node that held it has lost its data, see `harbor validator abandon --help`"
}
