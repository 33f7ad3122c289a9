package peer

import (
	"time"

	"harbor/chain"
)

const (
	// ClockStep is more than rounding moves a wall clock against the monotonic one, so it has been set.
	ClockStep = 20 * time.Millisecond
	// ClockLag is how long it may take to learn that a peer's clock has been set: a sweep at each end.
	ClockLag = 2 * sweepEvery
	// driftShare allows for two clocks drifting apart by one part in so many.
	driftShare = 10_000
	// A clock that differs by over differsFrom may be on its way back, so it is read every rereadSweeps.
	differsFrom  = 100 * time.Millisecond
	rereadSweeps = 5
	// farthestClock, a century, keeps a peer's word well within what a Duration holds.
	farthestClock = 100 * 365 * 24 * 3600 * 1000
)

// A ClockGap is how far a peer's wall clock is ahead of this process's, give or take Error.
type ClockGap struct {
	Ahead, Error time.Duration
	// Queued is the part of Error that distance does not explain. Distance is about the same both ways, but a wait may all have been one way.
	Queued time.Duration
}

// A reading is a ClockGap, with when it was taken by the wall clock and by the monotonic one.
type reading struct {
	ClockGap
	wall chain.Time
	at   time.Time
	// doubted asks for another reading.
	doubted bool
}

// step is how far this process's clock has been set since, or how long its machine has slept.
func (r *reading) step(now chain.Time) time.Duration {
	if step := now.Std().Sub(r.wall.Std()) - time.Since(r.at); step.Abs() > ClockStep {
		return step
	}
	return 0
}

func (r *reading) current(now chain.Time) ClockGap {
	step := r.step(now)
	return ClockGap{r.Ahead - step, r.Error + step.Abs() + time.Since(r.at)/driftShare, r.Queued}
}

// next takes the time in a pong, which the peer may have read at any moment of the round trip. A slow
// answer does not replace a sharper reading that it agrees with. shortest is the link's least round trip. r may be nil.
func (r *reading) next(ours, theirs chain.Time, roundTrip, shortest time.Duration) *reading {
	const rounding = time.Millisecond
	gap := ClockGap{min(theirs, ours+farthestClock).Std().Sub(ours.Std()) + roundTrip/2, roundTrip/2 + rounding, (roundTrip - shortest) / 2}
	if r != nil {
		if old := r.current(ours); old.Error < gap.Error && (old.Ahead-gap.Ahead).Abs() <= gap.Error {
			gap = old
		}
	}
	return &reading{ClockGap: gap, wall: ours, at: time.Now()}
}

// clockWasSet is the bit of a ping's number that asks for a ping in return.
const clockWasSet = 1

func (l *link) hasSetClock() bool {
	r := l.clock.Load()
	return r != nil && r.step(l.mesh.config.Clock()) != 0
}

// doubtClock follows a peer's word that its clock has been set.
func (l *link) doubtClock() {
	if r := l.clock.Load(); r != nil && !r.doubted {
		l.clock.Store(&reading{r.ClockGap, r.wall, r.at, true})
	}
}

// needsReading reports whether to ping sooner than the pulse asks for.
func (l *link) needsReading() bool {
	r := l.clock.Load()
	if r == nil || l.stranger.Load() {
		return false
	}
	differs := r.Ahead.Abs() > differsFrom && time.Since(r.at) > rereadSweeps*l.mesh.timing.sweep
	return (r.doubted || differs || l.hasSetClock()) && !l.pulse.awaitsAnswer()
}

// ClockGap compares the clock of id with this process's. It is known from a link's first pong.
func (m *Mesh) ClockGap(id ID) (_ ClockGap, known bool) {
	if l := m.link(id); l != nil {
		if r := l.clock.Load(); r != nil {
			return r.current(m.config.Clock()), true
		}
	}
	return ClockGap{}, false
}
