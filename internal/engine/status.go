package engine

import "harbor/chain"

// Status is what a node says of itself. None of it is proven.
type Status struct {
	// Height and Time are those of the newest final block. Round is the one being voted on.
	Height uint64
	Time   chain.Time
	Round  uint32
	// NetworkHeight is the height that over a third of the power claims, to show a sync's progress.
	NetworkHeight uint64
	CaughtUp      bool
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
	// Problem is something that the operator should see, or empty.
	Problem string
}
