package engine

import (
	"harbor/chain"
	"harbor/internal/engine/attendance"
)

// Status is what a node says of itself. None of it is proven.
type Status struct {
	// Height and Time are those of the newest final block. Round is the one being voted on.
	Height uint64
	Time   chain.Time
	Round  uint32
	// NetworkHeight is the height that over a third of the power claims, to show a sync's progress.
	NetworkHeight uint64
	CaughtUp      bool
	// HoldsHistory means that the node has fetched all that it keeps of older blocks.
	HoldsHistory bool
	// Stranded means that the ledger goes on without this node's transactions.
	Stranded bool
	// Halted means that the lease has run out, and Stalled that blocks have stopped for another reason.
	Halted  bool
	Stalled bool
	// Validator is this node's name in the current set, if it is in it. Signing is whether it may vote.
	Validator string
	Signing   bool
	// Missed counts the blocks in a row that the validator did not attend.
	Missed    uint64
	Peers     int
	PoolTxs   int
	PoolBytes int
	// Absent names the validators that seem to be down.
	Absent []string
	// Problem is something that the operator should see, or empty.
	Problem string
	// TooLate is a warning that the validator signs too late to attend, or empty.
	TooLate string
}

// TooLate begins the warning of a validator whose votes miss their blocks.
const TooLate = attendance.TooLate

// Status returns what the node says of itself.
func (e *Engine) Status() Status {
	h, head := e.height, e.head
	status := Status{
		Height: head.Height, Time: head.Time, Round: h.Round.Round, NetworkHeight: e.NetworkHeight(),
		CaughtUp: e.CaughtUp(), Halted: e.CaughtUp() && e.env.IsHalted(head), Signing: !e.stopped() && e.seat.IsSigning(h),
		Peers: len(e.env.Peers.All()), PoolTxs: e.clients.Len(), PoolBytes: e.clients.Bytes(), Problem: e.seat.TwinProblem(),
	}
	status.Stalled, status.Stranded, status.Absent = !status.Halted && e.standing.IsStalled(h), e.Stranded(), e.standing.Absent(h, e.tallies)
	status.HoldsHistory = e.sync.HoldsHistory()
	if h.Self >= 0 {
		status.Validator = h.Member(h.Self).Name
		status.Missed, status.TooLate = uint64(e.tallies.Missed(status.Validator)), e.attendance.Problem(h)
	}
	if status.Problem == "" && !status.Signing {
		status.Problem = e.recovery.Problem(h, status.Stalled, status.CaughtUp)
	}
	if status.Problem == "" && e.seat.IsSeated(h) {
		status.Problem = e.pen.Doubt()
	}
	if status.Problem == "" && status.Stalled {
		status.Problem = e.recovery.LostBlockProblem(h, status.Absent)
	}
	if status.Problem == "" && status.Stalled && e.waitsForClocks() {
		status.Problem = "the newest block is stamped " + head.Time.String() + ", ahead of most validators' clocks, and the ledger waits until they reach that; " +
			"if they have been set back by mistake, set them right"
	}
	if e.stopped() && !e.isEndingShift() {
		status.Problem = e.err.Error()
	}
	return status
}

// waitsForClocks goes by the clocks that the node has read. One that hears few validators may have the only slow clock.
func (e *Engine) waitsForClocks() bool {
	h := e.height
	var own uint64
	if h.Self >= 0 {
		own = h.Member(h.Self).Power
	}
	excess := h.Parent.Time.Since(e.env.Now()).Std() - h.Parent.Settings.ClockAllowance.Std()
	return h.Parent.Height == e.head.Height && excess >= 0 && e.env.Clocks().MostAreWithin(excess, own)
}
