package closing

import (
	"time"

	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
)

// A ledger may retire while some validators are locked on its next block. That block may be final, so they cannot close
// below it, and one that has closed can never help to finish it. So a validator first hears who is locked. Either choice is
// safe, by the signer's rules. The roll call only keeps a quorum from splitting between the two.

// A course is what a validator of a retired ledger does about its next block.
type course int

const (
	wait course = iota
	// closeBelow is to sign a closing of the head.
	closeBelow
	// finish is to vote until a block is final, and to close after that.
	finish
)

// straggleTime is how long absent validators are awaited where the choice can be made without them.
const straggleTime = pace.StalledAfter

// A rollCall is that of one height. Its times are uptimes.
type rollCall struct {
	height           uint64
	beganAt, askedAt time.Duration
	// shortAt is when a quorum was last seen to be lacking.
	shortAt time.Duration
}

func (c *Closer) choose(h *height.Height) course {
	now, signed := c.Seat.Uptime(), c.Seat.Signed()
	if c.call.height != h.Number {
		c.call = rollCall{height: h.Number, beganAt: now, askedAt: now - pace.AskEvery, shortAt: now}
	}
	switch {
	case h.Self < 0 || signed.Closed != nil:
		return closeBelow
	case c.Seat.LockRank(h) > 0:
		return finish
	}
	// A lock takes a quorum's prepares, and those can finish the block without the rest.
	mayBeNeeded := signed.HasVoted(h.Number) || h.Lock() != nil
	free, locked := c.count(h, mayBeNeeded)
	if !h.Set.IsQuorum(free + locked) {
		c.call.shortAt = now
	}
	switch {
	case h.Set.IsQuorum(free), !mayBeNeeded && locked == 0 && now-c.call.beganAt >= straggleTime:
		return closeBelow
	case !h.Set.IsQuorum(h.Set.Power() - locked), now-c.call.shortAt >= straggleTime:
		return finish
	}
	return wait
}

// count returns the power that has no lock at h, this validator's included, and the power that has one.
func (c *Closer) count(h *height.Height, onlyFresh bool) (free, locked uint64) {
	isLocked := map[int]bool{h.Self: false}
	for _, p := range c.Seat.Peers.All() {
		if p.Seat >= 0 && p.Claimed > 0 && p.Claimed <= h.Number && (!onlyFresh || p.StatusAt >= c.call.beganAt) {
			isLocked[p.Seat] = isLocked[p.Seat] || p.LockedAt == h.Number
		}
	}
	for seat, is := range isLocked {
		if is {
			locked += h.Member(seat).Power
		} else {
			free += h.Member(seat).Power
		}
	}
	return free, locked
}

// callRoll also brings a validator that is to finish a block the certificate of its lock.
func (c *Closer) callRoll(h *height.Height) {
	if now := c.Seat.Uptime(); now-c.call.askedAt >= pace.AskEvery && !c.Seat.EndedBy(h.Parent.Height) {
		c.call.askedAt = now
		c.Ask(h, c.Seat.Peers.Everyone())
	}
}
