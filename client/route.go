package client

import (
	"errors"
	"time"

	"harbor/api"
)

const (
	// answerWithin is how long a node has to answer a request before it is taken to be frozen.
	answerWithin = time.Second
	// resendAfter is how long a node has to bring a receipt, and doubles up to maxDoublings times. It
	// is what a node costs that takes a transaction and then freezes, drops it or is cut off.
	resendAfter  = 2 * time.Second
	maxDoublings = 2
	// refusedPause is the first pause after a refusal that may pass. It doubles as well.
	refusedPause = 250 * time.Millisecond
	// probeEvery spaces the attempts to win back a node that has failed.
	probeEvery = 500 * time.Millisecond
)

// route gives a flight to the next node that works. If there is none, it waits where it is.
func (s *Sender) route(f *flight, now time.Time) (routed bool) {
	allDown := true
	for range s.lanes {
		lane := s.lanes[f.next]
		f.next = (f.next + 1) % len(s.lanes)
		if lane.fault == nil {
			f.leaveLane()
			f.lane, lane.flights[f] = lane, struct{}{}
			f.due = now.Add(resendAfter << min(f.tries, maxDoublings))
			f.tries++
			s.enqueue(lane, f, now)
			return true
		}
		if _, waiting := lane.waitingSince(); !waiting && now.Sub(lane.probed) > probeEvery {
			lane.probed = now
			s.enqueue(lane, nil, now)
		}
		allDown = allDown && !lane.open
	}
	f.due = now
	if _, refused := errors.AsType[*Refusal](f.trouble); !refused {
		failure := &NodeError{Ledger: s.ledger.name, Asked: len(s.lanes)}
		failure.note(s.lanes[f.next].node, s.lanes[f.next].fault)
		f.trouble = failure
	}
	if allDown && !s.options.Persist && !f.accepted {
		s.giveUp(f)
	}
	return false
}

// bench stops using a node until it answers well again, and moves its flights to others.
func (s *Sender) bench(lane *lane, fault error, now time.Time) {
	lane.fault, lane.probed = fault, now
	for f := range lane.flights {
		// The node is at fault, so the flight's own waits do not grow.
		f.tries = 0
		s.route(f, now)
	}
}

// refused handles one node's refusal. One node's word is not enough while another could be asked.
func (s *Sender) refused(f *flight, lane *lane, refusal *Refusal, now time.Time) {
	f.leaveLane()
	f.trouble = refusal
	if s.options.Refused != nil {
		s.ended = append(s.ended, func() { s.options.Refused(refusal) })
	}
	mayPass := refusal.Code == api.RefusedPoolFull || refusal.Code == api.RefusedHalted
	switch {
	case isOverdue(f.tx.ID, now):
		// It may have been saved long ago. The next review settles that.
		f.trouble = nil
	case refusal.Code == api.RefusedCatchingUp:
		lane.fault, lane.probed = refusal, now
		s.route(f, now)
	case f.refuser == nil && s.hasOtherThan(lane):
		f.refuser = lane
		s.route(f, now)
	case mayPass && s.options.Persist || f.refuser == lane && s.hasOtherThan(lane):
		f.due = now.Add(refusedPause << min(f.tries, maxDoublings))
	default:
		s.giveUp(f)
	}
}

func (s *Sender) hasOtherThan(lane *lane) bool {
	for _, other := range s.lanes {
		if other != lane && other.fault == nil {
			return true
		}
	}
	return false
}

// giveUp ends a flight with its trouble, and a warning if a node may still have the transaction.
func (s *Sender) giveUp(f *flight) {
	if f.accepted || f.written > 0 {
		s.finish(f, nil, &Undecided{f.tx.ID, f.trouble})
		return
	}
	s.finish(f, nil, f.trouble)
}
