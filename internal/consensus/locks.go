package consensus

import (
	"sort"

	"harbor/chain"
)

// A LockReport is what a validator with a whole record has said of its lock.
type LockReport struct {
	chain.Position
	// Locked is the Rank of its lock at that height.
	Locked uint32
}

// Rank orders the locks of a height. It is one more than the lock's round, or 0 if there is none at that height.
func Rank(lock *chain.Certificate, height uint64) uint32 {
	if lock == nil || lock.Height != height {
		return 0
	}
	return lock.Round + 1
}

// OnLock keeps a key's newest report, while R4 applies.
func (r *Recovery) OnLock(key chain.PublicKey, report LockReport) {
	if r.lostData && !report.Before(r.locks[key].Position) {
		r.locks[key] = report
	}
}

// AwaitedLocks applies R8 to a node whose own lock has some rank. It returns the seats whose reports do not count yet,
// or none once the rule is met, or where it does not apply. The other arguments are those of MaySign.
func (r *Recovery) AwaitedLocks(at chain.Position, rank uint32, set, previous *chain.Set) (seats []int) {
	if !r.lostData || at.Round == 0 || !r.MaySign(at, set, previous) || r.clearsHeight(at, set, previous) {
		return nil
	}
	// Its former self signed only before this round. A peer that is still there may yet commit beside it.
	first := sort.Search(int(at.Round), func(round int) bool {
		return r.clearsRound(chain.Position{Height: at.Height, Round: uint32(round)}, set)
	})
	var power uint64
	for seat, member := range set.Members() {
		if report := r.locks[member.Key]; report.Height == at.Height && report.Round >= uint32(first) && report.Locked <= rank {
			power += member.Power
		} else {
			seats = append(seats, seat)
		}
	}
	if MeetsEveryQuorum(set, power) {
		return nil
	}
	return seats
}
