package recovery

import (
	"strings"

	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
)

// rulesOutRollback ends R10. The validators of an ended ledger need never return, and no vote follows a closing.
// Retirement alone is not enough, since a rolled-back validator would then close the ledger below a saved block.
func (r *Recovery) rulesOutRollback(h *height.Height) bool {
	return r.Seat.EndedBy(h.Parent.Height) || r.Seat.Signed().Closed != nil || r.Seat.Restart.IsWitnessed(r.levelHeight(h), h.Set) && !r.awaitsNewcomers(h)
}

// awaitsNewcomers holds back a validator for whom only others in the same doubt vouch, or who seems to be the only one. Any who joined
// after their disks' time are unknown to it, but redial it within seconds. Their first block then holds a vote that puts it under R9.
// If they send a state instead, the wait lasts until that is whole, however long it takes.
func (r *Recovery) awaitsNewcomers(h *height.Height) bool {
	_, proven := r.Ahead()
	return h.Self >= 0 && (!r.hasAwaitedNewcomers || proven > h.Parent.Height) && !r.Seat.Restart.IsVouchedFor(r.levelHeight(h), h.Set)
}

// EndsWaitForNewcomers reports, once, that they have had their time. Settle must follow.
func (r *Recovery) EndsWaitForNewcomers(h *height.Height, alarm *pace.Alarm) bool {
	if r.hasAwaitedNewcomers || !r.Seat.Restart.IsUnsure() {
		return false
	}
	wait := pace.StalledAfter
	if claimed, _ := r.Ahead(); claimed > h.Parent.Height { // Anyone can claim that, so the time for a proof has a bound.
		wait += pace.GiveUpAfter
	}
	r.hasAwaitedNewcomers = alarm.Reached(r.startUptime + wait)
	return r.hasAwaitedNewcomers
}

// levelHeight is the last height from which a peer can answer without holding a block that this node lacks.
func (r *Recovery) levelHeight(h *height.Height) uint64 {
	own := r.Seat.Position(h).Height
	if r.Seat.Signed().Abandoned == own { // A signer may have passed that block, but nobody holds it.
		return own + 1
	}
	return own
}

// UnsureDisks begins the problem that ends by itself once the other validators are back.
const UnsureDisks = "most validators' machines have restarted, or their stopped homes have been copied, so their disks may not be the newest"

// rebootProblem names those for whom R10 waits.
func (r *Recovery) rebootProblem(h *height.Height) string {
	// One that has only passed a lost block is better explained by LostBlockProblem.
	lacksBlock := r.LostBlockProblem(h, nil) != ""
	var awaited []string
	for _, member := range h.Set.Members() {
		if answer, answered := r.Seat.Restart.AnswerOf(member.Key); !answered || answer.Height > r.levelHeight(h) && !lacksBlock {
			awaited = append(awaited, member.Name)
		}
	}
	if len(awaited) == 0 || r.Seat.EndedBy(h.Parent.Height) || !r.Seat.TakesPart(h) && !r.Seat.Retired() {
		return ""
	}
	return UnsureDisks + "; this one waits for those who may hold later blocks (" +
		strings.Join(awaited, ", ") + "); if this disk was not rolled back, and no copy of it has run, `harbor validator moved` ends the wait" +
		" (with a remote signer, stop that signer, run `harbor signer moved` there, and start it again)"
}
