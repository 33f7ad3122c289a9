package standing

import (
	"slices"
	"time"

	"harbor/internal/engine/pace"
)

// A Need is how a reader waits for a node whose proof has run out.
type Need uint8

const (
	// Glance is for a status or a transaction. All such readers share one short pause.
	Glance Need = iota
	// Read is for an answer from the state, which waits for as long as echoes take.
	Read
	// vouch is for a follower, which relies on this node until its next echo.
	vouch
	// nextBlock is a Glance that sets off no echoes.
	nextBlock
)

const (
	// ReadMargin is how long a proof must still last, so that it does not run out between a reader's wait and its read.
	ReadMargin  = 250 * time.Millisecond
	vouchMargin = proofLasts - pace.AnswerWait
)

// A reader waits until the node is known to be current at the uptime that it needs, even if that has since passed.
// So a link of any delay lengthens a read, and never makes its answer older than the call.
type reader struct {
	needs, givesUpAt time.Duration
	asksNobody       bool
	done             func(isCurrent bool)
}

// Await has Release call done. The caller bounds the readers.
func (f *Proof) Await(need Need, now time.Duration, done func(isCurrent bool)) {
	if f.asOf >= f.pausedAt || now > f.pausedAt+proofLasts {
		f.pausedAt = now
	}
	r := reader{needs: now + ReadMargin, givesUpAt: f.pausedAt + pace.AskEvery, done: done}
	switch need {
	case Glance:
	case nextBlock:
		r.asksNobody = true
	case Read:
		r.givesUpAt = now + pace.AskEvery + 2*min(f.trip, pace.GiveUpAfter)
	case vouch:
		r.needs = now + vouchMargin
	}
	f.readers = append(f.readers, r)
}

// wanted returns the uptime after which peers must have spoken, for the readers and for touch.
func (f *Proof) wanted(height uint64) (since time.Duration, isWanted bool) {
	// A follower waits for a young block, unless that is of no use.
	asksUnbidden := f.WholeSet || f.Touch.isGainsaid
	if f.Touch.lost && (len(f.readers) > 0 || asksUnbidden && f.Touch.mayReturn(height)) {
		since, isWanted = f.Touch.lostAt, true
	}
	for _, r := range f.readers {
		if r.needs >= f.Until() && !r.asksNobody {
			since, isWanted = max(since, r.needs-proofLasts), true
		}
	}
	return since, isWanted
}

// Release ends the waits that are over. Nobody waits at a node that is behind or cut off, since no echo would help.
func (f *Proof) Release(height uint64, isLevel bool, alarm *pace.Alarm) {
	if len(f.readers) == 0 {
		return
	}
	var until time.Duration
	if isLevel && alarm.Now < f.Touch.Until() {
		until = f.Until()
	}
	hasHope := isLevel && f.Touch.mayReturn(height)
	f.readers = slices.DeleteFunc(f.readers, func(r reader) bool {
		isOver := until > r.needs || !hasHope || alarm.Reached(r.givesUpAt)
		if isOver {
			r.done(until > min(r.needs, alarm.Now))
		}
		return isOver
	})
}
