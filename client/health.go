package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

const (
	// heartbeat is how long a node that holds transactions may have nothing to say.
	heartbeat = 300 * time.Millisecond
	// A node may be late by its round trip and a slack: four deviations of that, and at least
	// leastSlack, which covers one lost packet. firstAnswerWithin also covers connecting.
	leastSlack        = 200 * time.Millisecond
	firstAnswerWithin = 500 * time.Millisecond
	// longestLateness bounds what a node can earn by being slow.
	longestLateness = 1500 * time.Millisecond
	// checkingTime is what each transaction of a request adds to the time for its answer.
	checkingTime = 200 * time.Microsecond
	// probeEvery is the first pause between attempts to win back a node that has failed.
	probeEvery = 250 * time.Millisecond
	// redialAfter is how long a probe may go unanswered before a new connection is tried.
	redialAfter        = time.Second
	maxRedialDoublings = 3
	// While no node is known to be alive, searchWidth more are probed at each searchEvery.
	searchWidth = 3
	searchEvery = 100 * time.Millisecond
	// A node may trail the newest block that any node has proven by one block, or by behindAfter.
	behindAfter = 1500 * chain.Millisecond
)

var (
	errBehind     = errors.New("it is behind the other nodes")
	errStranded   = errors.New("it cannot get its transactions to the leaders")
	errCatchingUp = &Refusal{api.RefusedCatchingUp, "the node is behind, or cut off from the validators"}
)

// health is what a Sender knows of one node's condition.
type health struct {
	// fault is why the node is not used now.
	fault error
	// heard is when it last spoke, of its newest block at height.
	heard  time.Time
	height uint64
	// roundTrip and deviation are smoothed as TCP does it, and include the node's own work.
	roundTrip, deviation time.Duration
	// diedAt is when its stream broke, unless it has spoken since.
	diedAt time.Time
	// probeAt is when it may next be tried, and probes and redials count the tries since its last receipt.
	probeAt         time.Time
	probes, redials int
	// heldUp is how long this process itself stood still while the node owed it a word.
	heldUp time.Duration
}

func (h *health) measure(roundTrip time.Duration) {
	if roundTrip = min(roundTrip, longestLateness); h.roundTrip == 0 {
		h.roundTrip, h.deviation = roundTrip, roundTrip/4
		return
	}
	h.deviation += ((roundTrip - h.roundTrip).Abs() - h.deviation) / 4
	h.roundTrip += (roundTrip - h.roundTrip) / 8
}

// isProvenAlive reports whether a node works, and has spoken lately and since an alarm.
func (h *health) isProvenAlive(alarm, now time.Time) bool {
	return h.fault == nil && h.heard.After(alarm) && now.Sub(h.heard) < heartbeat+leastSlack/2
}

// nextWord returns from when a node owes a message, and by when that must have come.
func (l *lane) nextWord() (from, by time.Time, owed bool) {
	slack := max(leastSlack, 4*l.deviation)
	switch asked := l.oldestRequest(); {
	case asked != nil && l.heard.Before(asked.since):
		within := min(l.roundTrip+slack, longestLateness)
		if !l.greeted {
			within = max(within, firstAnswerWithin)
		}
		return asked.since, asked.since.Add(within + time.Duration(min(len(asked.flights), api.MaxBatch))*checkingTime), true
	case asked != nil || len(l.flights) > 0:
		from = l.heard.Add(heartbeat)
		return from, from.Add(min(slack, longestLateness)), true
	default:
		return from, by, false
	}
}

// discount keeps a pause of this process from ending a connection, which would send all its flights again.
func (s *Sender) discount(pause time.Duration) {
	for _, lane := range s.lanes {
		if lane.oldestRequest() != nil {
			lane.heldUp += pause
		}
	}
}

// judgeLanes benches the nodes that have fallen silent.
func (s *Sender) judgeLanes(now time.Time) {
	for _, lane := range s.lanes {
		from, by, owed := lane.nextWord()
		switch {
		case !owed || lane.fault != nil || now.UnixNano() < lane.excusedUntil.Load():
		case now.After(by):
			s.bench(lane, nodes.ErrSilent, from, now)
		case by.Sub(now) < leastSlack/2 && len(lane.flights) > 0:
			// A replacement is found ahead, so that the move costs no further round trip.
			if !s.hasProvenAlive(from, now) {
				s.searchSpares(from, now)
			}
		}
	}
}

func (s *Sender) hasProvenAlive(alarm, now time.Time) bool {
	return slices.ContainsFunc(s.lanes, func(l *lane) bool { return l.isProvenAlive(alarm, now) })
}

// hear takes in what a message says of its node.
func (s *Sender) hear(lane *lane, progress *harborv1.Progress, now time.Time) {
	lane.heard, lane.height, lane.diedAt, lane.greeted = now, progress.Height, time.Time{}, true
	lane.heldUp = 0
	var fault error
	switch newest := s.ledger.verifier.LastSeen(); {
	case progress.CatchingUp || slices.ContainsFunc(progress.Refusals, func(r *harborv1.Refusal) bool { return r.Code == api.RefusedCatchingUp }):
		fault = errCatchingUp
	case progress.Stranded && s.hasOtherThan(lane):
		fault = errStranded
	case newest != nil && newest.Header.Height-1 > progress.Height && newest.Header.Time.Since(chain.Time(progress.TimeMs)) > behindAfter &&
		s.hasOtherThan(lane):
		fault = errBehind
	}
	if fault != nil && lane.fault == nil {
		s.bench(lane, fault, now, now)
	}
	returned := fault == nil && lane.fault != nil
	if lane.fault = fault; returned {
		s.welcome(now)
	}
}

// welcome starts the grace when the first node returns, and ends it once most have.
func (s *Sender) welcome(now time.Time) {
	var alive, failed int
	for _, lane := range s.lanes {
		if lane.fault != nil {
			failed++
		} else if lane.isProvenAlive(time.Time{}, now) {
			alive++
		}
	}
	if alive > failed {
		s.graceUntil = now
	} else if alive <= 1 {
		s.graceUntil = now.Add(returnGrace)
	}
}

// bench stops using a node until it speaks well again. Its flights wait for one that has spoken since alarm.
func (s *Sender) bench(lane *lane, fault error, alarm, now time.Time) {
	if lane.fault == nil {
		lane.probeAt = now.Add(backOff(probeEvery, lane.probes))
	}
	lane.fault = fault
	for _, f := range slices.Clone(lane.flights) {
		f.alarm = alarm
		s.wait(f, now)
	}
}

// revive tries a node that has failed, now and then. It is called while flights would use the node.
func (s *Sender) revive(lane *lane, now time.Time) {
	if lane.fault == nil || now.Before(lane.probeAt) {
		return
	}
	lane.probeAt = now.Add(backOff(probeEvery, min(lane.probes, 1)))
	lane.probes++
	asked := lane.oldestRequest()
	if asked == nil {
		s.enqueue(lane, nil, now)
		return
	}
	// A path that is unmeasured, or is carrying transactions, may be merely slow. It gets longer each time.
	patience, mayBeSlow := redialAfter+4*lane.roundTrip, lane.roundTrip == 0 || len(asked.flights) > 0
	if mayBeSlow {
		patience <<= min(lane.redials, maxRedialDoublings)
	}
	if min(now.Sub(asked.since), now.Sub(lane.heard))-lane.heldUp > patience {
		// After a long cut, TCP would not try the old connection again for many seconds.
		if lane.hangUp(errRedial); mayBeSlow {
			lane.redials++
		}
	}
}

// searchSpares probes a few nodes, drawn at random so that clients do not all move to the same.
func (s *Sender) searchSpares(alarm, now time.Time) {
	if now.Before(s.searchAt) {
		return
	}
	s.searchAt = now.Add(searchEvery)
	left := searchWidth
	for _, i := range rand.Perm(len(s.lanes)) {
		lane := s.lanes[i]
		if lane.fault == nil && lane.oldestRequest() == nil && !lane.isProvenAlive(alarm, now) {
			s.enqueue(lane, nil, now)
			if left--; left == 0 {
				return
			}
		}
	}
	for _, lane := range s.lanes {
		s.revive(lane, now)
	}
}
