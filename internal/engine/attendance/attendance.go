// Package attendance lets a slow or distant validator attend enough blocks to escape the penalty for downtime.
//
// A block records only commits of its parent, so a validator whose commit is always late would attend none. Every
// few heights a leader therefore waits for those that have missed longAbsence blocks. They then attend one block
// in eight, where they must attend 5%. One that has leaders near it seldom misses so many, and costs nobody a wait.
//
// The short wait is for any that is alive. The long one is only for those that have asked for it, so one that is
// down, frozen or far behind costs none.
//
// Whether a height may have a long wait follows from the state alone, so all validators allow its leader the same
// time. A faulty validator can thus delay one block in eight by pace.LongAttendanceWait, and can get no leader skipped.
//
// Quick blocks have no part in this. Every block that is meant here is a full one, and every height a turn.
package attendance

import (
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/voting"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

const (
	longAbsence                   = 7
	shortWaitEvery, longWaitEvery = 4, 8
	// A request holds for several waits, since a validator that has just attended makes none.
	requestHolds = 4 * longWaitEvery
	// A validator asks only once its arrears reach an eighth of a downtime window, or this. So a passing trouble delays nobody.
	mostArrears = 256
	// After so many requests in vain, the operator is told.
	requestsInVain = 4
)

// A Register is one node's part in that, as a leader and as a validator that may be late.
type Register struct {
	*part.Env
	Seat    *seat.Seat
	Tallies *voting.Tallies

	lateness lateness
}

// lateness is a validator's own record of its attendance.
type lateness struct {
	// arrears grow while it attends under one block in eight. A run of missed blocks would not do, since a
	// minority could end each run just in time.
	arrears uint64
	// requests are those since it last attended, the first of which it made at an uptime.
	requests int
	since    time.Duration
	// isUncarried means that the newest request has yet to go round any cut.
	isUncarried bool
}

// allowsLongWait goes by the state alone. If it went by who has asked, a validator that asked only the
// leader would have the others skip that leader.
func allowsLongWait(head *ledger.Head) bool {
	return head.Rules >= chain.StrictRules && head.LastFull().Turn%longWaitEvery == 0 &&
		slices.ContainsFunc(head.Absent, func(name string) bool { return isLongAbsent(head, name) })
}

func isLongAbsent(head *ledger.Head, name string) bool {
	return head.Rota.LeftOutOf(name, head.LastFull().Turn) >= longAbsence
}

// Plan returns whom a leader of the height after head waits for briefly, and how much later than due its proposal may
// come in the long wait. The turn began at an uptime.
func (r *Register) Plan(head *ledger.Head, begunAt time.Duration) (short []height.Awaited, leeway time.Duration) {
	if head.LastFull().Turn%shortWaitEvery != 0 {
		return nil, 0
	}
	for _, name := range head.Absent {
		if seat, isMember := head.NextSigners.ByName(name); isMember && r.Tallies.Missed(name) >= longAbsence && r.Peers.IsPresent(seat) {
			short = append(short, height.Awaited{Seat: seat, Until: begunAt + pace.AttendanceWait})
		}
	}
	if allowsLongWait(head) {
		leeway = pace.LongAttendanceWait
	}
	return short, leeway
}

// AwaitTheLate has a leader of this height wait for those that have asked, and asks if this validator is late itself.
func (r *Register) AwaitTheLate(h *height.Height) {
	late := &r.lateness
	if h.Self < 0 {
		*late = lateness{}
		return
	}
	own := h.Set.Members()[h.Self].Name
	enough := min(h.Parent.Settings.DowntimeWindow/8, mostArrears)
	switch {
	case h.Parent.IsQuick():
	case r.Tallies.Missed(own) == 0:
		*late = lateness{arrears: late.arrears - min(late.arrears, longAbsence)}
	default:
		late.arrears = min(late.arrears+1, enough+longWaitEvery)
	}
	if h.Leeway == 0 {
		return
	}
	hasAsked := func(p *peerset.Peer) bool { return p.LateAt != 0 && h.Turn-1 < p.LateAt+requestHolds }
	for _, name := range h.Parent.Absent {
		if seat, isMember := h.Set.ByName(name); isMember && isLongAbsent(h.Parent, name) && slices.ContainsFunc(r.Peers.Offerers(seat), hasAsked) {
			h.Awaited = append(h.Awaited, height.Awaited{Seat: seat, Until: h.Due + h.Leeway})
		}
	}
	if h.Parent.IsQuick() {
		return
	}
	// One that is further behind than this could not use the wait.
	reach := 2 * (h.Parent.Settings.BlockInterval.Std() + pace.LongAttendanceWait)
	// The state knows of blocks that it missed before its start.
	late.arrears = max(late.arrears, min(h.Parent.Rota.LeftOutOf(own, h.Turn-1), enough))
	if late.arrears < enough || !isLongAbsent(h.Parent, own) || r.AgreedTime().Since(h.Parent.Time).Std() > reach || !r.Seat.IsSeated(h) || !r.Seat.MaySign(h) {
		return
	}
	if late.requests++; late.requests == 1 {
		late.since = r.Uptime()
	}
	r.Out.Send(outbox.Control, r.Peers.Everyone(), &wire.Message{Late: &wire.Late{}})
	late.isUncarried = true
}

// TakeRequest reports, once for each request, that this validator's next commit should go to all who are beyond a cut.
// Only what is signed can be carried, so a commit that comes too late stands for the request there.
func (r *Register) TakeRequest() (isDue bool) {
	isDue, r.lateness.isUncarried = r.lateness.isUncarried, false
	return isDue
}

// OnLateCommit takes the signer of a genuine commit that a carrier has brought after its height.
func (r *Register) OnLateCommit(h *height.Height, signer *chain.Validator) {
	if isLongAbsent(h.Parent, signer.Name) && slices.Contains(h.Parent.Absent, signer.Name) {
		r.Peers.Afar(signer.Key).LateAt = h.Turn
	}
}

// MayAttend reports whether to add a commit to the final block. A late validator's peers are always a height
// ahead of it, and the block that they are at can still record the commit. doubted means that the validators
// of h may have nothing left to lose.
func (r *Register) MayAttend(h *height.Height, doubted bool) bool {
	isAwaited := (h.Turn%longWaitEvery == 0 && h.NetworkHeight <= h.Number+1 || !h.MissesTurn()) && !doubted
	// A slow disk that is always one flush behind would be too late for the wait at the next height.
	if (h.Turn+1)%longWaitEvery == 0 && r.lateness.arrears >= longWaitEvery && r.Seat.Pen.IsBusy() {
		return false
	}
	return (!h.Behind || isAwaited) && !h.IsQuick(h.Final().Block) && r.Seat.Holds(h) && r.Seat.MaySign(h)
}

// OpensFrom returns the earliest that a leader of h may open its block.
func OpensFrom(h *height.Height) (from time.Duration) {
	h.Awaited = slices.DeleteFunc(h.Awaited, func(a height.Awaited) bool {
		signs, committed := h.CommittedFull(h.Member(a.Seat).Name)
		return !signs || committed
	})
	for _, a := range h.Awaited {
		from = max(from, a.Until)
	}
	return from
}

// TooLate begins the warning of a validator whose votes miss their blocks.
const TooLate = "TOO LATE TO ATTEND"

// Problem is empty unless the leaders' waits are not enough for this validator.
func (r *Register) Problem(h *height.Height) string {
	if late := r.lateness; late.requests < requestsInVain || r.Uptime() < late.since+pace.AbsentAfter {
		return ""
	}
	return fmt.Sprintf(TooLate+": this validator is up, but its votes do not reach the leaders within %v of a block, and it will be "+
		"punished for downtime if that lasts; look for a slow disk, or a slow or cut link",
		h.Parent.Settings.BlockInterval.Std()+pace.LongAttendanceWait)
}
