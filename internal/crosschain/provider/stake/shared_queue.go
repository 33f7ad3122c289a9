package stake

import (
	"iter"
	"math"

	"harbor/app"
	"harbor/chain"
)

// Until version 3 of the rules the payout queue had the name of the provider's queues of transfers, and
// PayOut took their entries for its own. Those blocks must replay as they ran. The transfers keep the name,
// since consumers on earlier rules read them in proofs.

// movesPerBlock bounds the work of leaving, since a block that moves the rules gets only one round. It is
// over PayoutsPerBlock, so the visits that are next to be paid have always moved.
const movesPerBlock = 2 * PayoutsPerBlock

var (
	sharedQueue = app.NewFormerMap[visit, struct{}]("q")
	// leaving is set while visits may be left in sharedQueue under version 3.
	leaving = app.NewCell[bool]("queue-moving")
)

// LeaveSharedQueue starts to move the visits. They are counted afresh, since transfers spoiled the count.
func LeaveSharedQueue(c *app.Context) {
	leaving.Set(c, true)
	queueLength.Set(c, 0)
}

func moveVisits(c *app.Context) {
	if !leaving.Get(c) {
		return
	}
	var oldest []visit
	for v := range sharedVisits(c, visit{}) {
		if oldest = append(oldest, v); len(oldest) == movesPerBlock {
			break
		}
	}
	for _, v := range oldest {
		sharedQueue.Delete(c, v)
		ownQueue.Set(c, v, struct{}{})
	}
	queueLength.Set(c, queueLength.Get(c)+uint64(len(oldest)))
	leaving.Set(c, len(oldest) == movesPerBlock)
}

// sharedVisits leaves the transfers out. Read as a visit, the key of one has no holder. Its height is past
// 2^32 if it waits for a consumer, and 0 if it is among the first 2^32 for the provider.
func sharedVisits(s app.State, first visit) iter.Seq[visit] {
	if first.Height == 0 {
		first = visit{Height: 1}
	}
	return func(yield func(visit) bool) {
		for v := range sharedQueue.KeysFrom(s, first) {
			if v.Height > math.MaxUint32 || !v.Holding.Holder.IsZero() && !yield(v) {
				return
			}
		}
	}
}

// visitsFrom yields the payout queue in order, wherever it is kept.
func visitsFrom(v *app.View, first visit) iter.Seq[visit] {
	if v.Rules < chain.FairRules {
		return sharedVisits(v, first)
	}
	if leaving.Get(v) {
		for oldest := range sharedVisits(v, first) {
			return visitsAround(v, first, oldest)
		}
	}
	return ownQueue.KeysFrom(v, first)
}

// visitsAround yields those that have moved, then those from the oldest that is left, then those made since.
func visitsAround(v *app.View, first, oldest visit) iter.Seq[visit] {
	return func(yield func(visit) bool) {
		for moved := range ownQueue.KeysFrom(v, first) {
			if moved.Height > oldest.Height {
				break
			}
			if !yield(moved) {
				return
			}
		}
		for left := range sharedVisits(v, oldest) {
			if !yield(left) {
				return
			}
		}
		ownQueue.KeysFrom(v, visit{Height: oldest.Height + 1})(yield)
	}
}
