package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"harbor/api"
	"harbor/client/internal/nodes"
)

const (
	// neglectedAfter is how long a node that seems well may hold a transaction while blocks pass it
	// by, and neglectedBlocks how many must. A node that drops transactions in secret costs this much.
	neglectedAfter  = 2 * time.Second
	neglectedBlocks = 3
	// longestBacklog is how long a node may excuse a late transaction by bringing older ones' receipts.
	longestBacklog = 20 * time.Second
	// refusedPause is the first pause after a refusal that may pass.
	refusedPause = 250 * time.Millisecond
	// A Sender has a budget for sending again what full nodes have refused. Time refills it slowly, and each
	// retry that is taken earns retriesEarned more. Otherwise a growing backlog would only add to an overload.
	mostRetries, retriesPerTick, retriesEarned = 8192, 32, 2
	// maxDoublings bounds how often a wait doubles.
	maxDoublings = 2
	// returnGrace is how long, after an outage of every node, a flight waits for its own to return.
	// Otherwise the first to return would get a copy of everything.
	returnGrace = 300 * time.Millisecond
)

// routing is a Sender's state for choosing nodes.
type routing struct {
	// waiting holds the heads of chains that have no lane.
	waiting flightSet
	// turn is where the next search for a lane starts, so that moved flights spread evenly.
	turn int
	// searchAt is when more spare nodes may be probed.
	searchAt time.Time
	// graceUntil ends the wait that returnGrace describes.
	graceUntil time.Time
	// retriesSpent is how much of mostRetries has gone.
	retriesSpent int
}

// awaitsRoom reports whether more than one node has turned the flight away as full.
func (f *flight) awaitsRoom() bool {
	refusal, is := errors.AsType[*Refusal](f.trouble)
	return is && refusal.Code == api.RefusedPoolFull && f.tries > 0
}

// backOff doubles a wait with each try, and adds up to half at random so that clients fall out of step.
func backOff(first time.Duration, tries int) time.Duration {
	wait := first << min(tries, maxDoublings)
	return wait + rand.N(wait/2)
}

// ground takes a flight off its lane, and out of the wait for one.
func (s *Sender) ground(f *flight) {
	delete(s.waiting, f)
	if f.lane != nil {
		f.lane.flights.remove(f)
		f.lane = nil
		f.ticket++
	}
}

// wait leaves a flight to be dispatched at a time. A follower is left to its predecessor.
func (s *Sender) wait(f *flight, until time.Time) {
	s.ground(f)
	if f.due = until; s.predecessorOf(f) == nil {
		s.waiting[f] = struct{}{}
	}
}

// board makes a chain rely on a lane, and queues whatever of it the node does not hold already.
func (s *Sender) board(head *flight, lane *lane, now time.Time) {
	take := func(f *flight) {
		s.ground(f)
		f.lane = lane
		lane.flights.add(f)
		s.startClock(f, now)
		if !f.isHeldBy(lane) {
			s.enqueue(lane, f, now)
		}
	}
	take(head)
	for _, f := range s.behind(head.tx.ID) {
		take(f)
	}
}

// startClock begins the time that a flight's lane has to bring its receipt.
func (s *Sender) startClock(f *flight, now time.Time) {
	f.since, f.due = now, now.Add(backOff(neglectedAfter, f.tries))
	f.claimed, f.proven = f.lane.height, s.ledger.Seen()
}

// dispatch gives lanes to the waiting flights that are due, in the order in which they were sent.
func (s *Sender) dispatch(now time.Time) {
	if len(s.waiting) == 0 {
		return
	}
	if !s.hasOtherThan(nil) {
		s.endureOutage(now)
		return
	}
	var due []*flight
	for f := range s.waiting {
		if !now.Before(f.due) && !s.lead.hasLapsed(f.tx.ID, now) && s.predecessorOf(f) == nil {
			due = append(due, f)
		}
	}
	slices.SortFunc(due, byOrder)
	s.retriesSpent = max(s.retriesSpent-retriesPerTick, 0)
	for _, f := range due {
		if f.awaitsRoom() {
			if s.retriesSpent >= mostRetries {
				continue
			}
			s.retriesSpent++
		}
		s.place(f, now)
	}
}

// endureOutage probes every node, and gives up on flights that should not outlast their deaths.
func (s *Sender) endureOutage(now time.Time) {
	allDeadSince := now
	for _, lane := range s.lanes {
		s.revive(lane, now)
		if lane.diedAt.Before(allDeadSince) {
			allDeadSince = lane.diedAt
		}
	}
	if s.options.Persist || allDeadSince.IsZero() {
		return
	}
	for f := range s.waiting {
		if !f.accepted && f.started.Before(allDeadSince.Add(probeEvery)) {
			s.giveUp(f)
		}
	}
}

// place gives a flight the best lane there is, or has it wait while more are tried.
func (s *Sender) place(f *flight, now time.Time) {
	if len(f.halted) > 0 && !s.hasUnasked(f) && !s.awaitsLateNode(f, now) {
		s.giveUp(f)
		return
	}
	s.revive(f.entry, now)
	lane := s.ownLane(f, now)
	if lane == nil && !now.Before(s.graceUntil) {
		lane = s.spareLane(f, now)
	}
	if lane == nil {
		s.wait(f, now)
		return
	}
	s.board(f, lane, now)
}

// ownLane returns a working node that holds the flight already, or else the one that its caller chose.
func (s *Sender) ownLane(f *flight, now time.Time) *lane {
	for _, h := range slices.Backward(f.holds) {
		if h.lane.fault == nil && f.isHeldBy(h.lane) {
			return h.lane
		}
	}
	if f.entry != f.refuser && !f.passesOver(f.entry) && f.entry.isProvenAlive(f.alarm, now) {
		return f.entry
	}
	return nil
}

// spareLane returns the next node that is known to be alive and lacks the flight. Nodes fail
// together, so one that merely has not been found dead yet would often cost a second timeout.
func (s *Sender) spareLane(f *flight, now time.Time) *lane {
	for range s.lanes {
		s.turn = (s.turn + 1) % len(s.lanes)
		lane := s.lanes[s.turn]
		if lane.isProvenAlive(f.alarm, now) && !f.isHeldBy(lane) && !f.passesOver(lane) && (lane != f.refuser || !s.hasOtherThan(lane)) {
			return lane
		}
	}
	s.searchSpares(f.alarm, now)
	return nil
}

// isInBacklog reports whether a flight's node is still busy bringing the receipts of older ones.
func (f *flight) isInBacklog(now time.Time) bool {
	return f.lane.servedOrder < f.order && now.Sub(f.lane.servedAt) < neglectedAfter && now.Sub(f.since) < longestBacklog
}

// copyNeglected sends late flights through another node, if their own has no excuse.
func (s *Sender) copyNeglected(late []*flight, now time.Time) {
	slices.SortFunc(late, byOrder)
	for _, f := range late {
		lane := f.lane
		if lane == nil {
			continue
		}
		// If no blocks are known to pass, the ledger has stalled or the node hides them. One copy tells which.
		passedBy := lane.height >= f.claimed+neglectedBlocks || s.ledger.Seen() >= f.proven+neglectedBlocks
		if !passedBy && now.Before(lane.scoutAt) {
			continue
		}
		if spare := s.spareLane(f, now); spare != nil {
			f.tries++
			lane.scoutAt = now.Add(backOff(neglectedAfter, 0))
			s.board(f, spare, now)
		}
	}
}

// refused handles one node's refusal. One node's word is not enough while another could be asked.
func (s *Sender) refused(f *flight, lane *lane, refusal *Refusal, now time.Time) {
	f.trouble = refusal
	if s.options.Refused != nil {
		s.ended = append(s.ended, func() { s.options.Refused(refusal) })
	}
	s.withdraw(f)
	if refusal.Code == api.RefusedExpired {
		f.lapsed = refusal
		s.reviewBy(now, now)
	}
	mayPass := refusal.Code == api.RefusedPoolFull || refusal.Code == api.RefusedHalted
	// The others may only be late, and take it.
	isOneWord := (f.refuser == nil || f.refuser == lane) && (refusal.Code == api.RefusedPoolFull && len(s.lanes) > 1 || s.awaitsLateNode(f, now))
	switch {
	case s.lead.hasLapsed(f.tx.ID, now):
		// It may have been saved long ago. The next review settles that, or finds that it is still valid.
		f.trouble = nil
		s.wait(f, now)
	case refusal.Code == api.RefusedCatchingUp:
		f.alarm = now
		s.wait(f, now)
	case s.predecessorOf(f) != nil:
		// It goes again when its predecessor is saved, which also makes room for it.
		f.refuser = lane
	case refusal.Code == api.RefusedAfter && f.tx.After != nil && !f.inquired:
		f.refuser = lane
		s.inquire(f)
	case refusal.Code == api.RefusedHalted && !s.options.Persist && !f.accepted && f.lapsed == nil:
		// A halt keeps pools as they are, and only the node that holds a transaction knows of it.
		f.refuser, f.halted = lane, append(f.halted, lane)
		s.wait(f, now)
	case f.refuser == nil && s.hasOtherThan(lane):
		f.refuser = lane
		s.wait(f, now)
	case f.lapsed != nil || refusal.Code == api.RefusedTooLate || isOneWord || mayPass && s.options.Persist || f.refuser == lane && s.hasOtherThan(lane):
		f.refuser = lane
		s.pause(f, lane, now)
	default:
		s.giveUp(f)
	}
}

// dropped handles a node's word that it holds a flight no longer. Sending it again brings the reason.
func (s *Sender) dropped(f *flight, lane *lane, now time.Time) {
	if f.forgetHold(lane); f.lane != lane {
		return
	}
	if s.withdraw(f); f.tries > 0 {
		f.refuser = lane
		s.pause(f, lane, now)
		return
	}
	f.tries++
	s.wait(f, now)
}

// withdraw grounds a flight and those behind it, which without it would only fill the node's pool.
func (s *Sender) withdraw(head *flight) {
	s.ground(head)
	for rest := slices.Clone(s.followers[head.tx.ID]); len(rest) > 0; rest = rest[1:] {
		if f := rest[0]; f.lane != nil {
			s.ground(f)
			rest = append(rest, s.followers[f.tx.ID]...)
		}
	}
}

// pause has all that a node turns away share one pause, so that they go again in order.
func (s *Sender) pause(f *flight, lane *lane, now time.Time) {
	if !now.Before(lane.retryAt) {
		lane.retryAt = now.Add(max(backOff(refusedPause, f.tries), lane.roomAt.Sub(now)))
	}
	f.tries++
	s.wait(f, lane.retryAt)
}

func (s *Sender) hasOtherThan(other *lane) bool {
	return slices.ContainsFunc(s.lanes, func(l *lane) bool { return l != other && l.fault == nil })
}

func (s *Sender) hasUnasked(f *flight) bool {
	return slices.ContainsFunc(s.lanes, func(l *lane) bool { return l.fault == nil && !f.passesOver(l) })
}

// awaitsLateNode reports whether a node that has only been silent may yet be asked, within the client's patience.
func (s *Sender) awaitsLateNode(f *flight, now time.Time) bool {
	return now.Sub(f.started) < s.ledger.client.options.Patience &&
		slices.ContainsFunc(s.lanes, func(l *lane) bool { return errors.Is(l.fault, nodes.ErrSilent) && !f.passesOver(l) })
}

// troubleOf returns why a flight is held up, or nil if nothing is known to be wrong.
func (s *Sender) troubleOf(f *flight) error {
	if f.trouble != nil || f.lane != nil || s.hasOtherThan(nil) {
		return f.trouble
	}
	if refusal, ok := errors.AsType[*Refusal](f.entry.fault); ok {
		return refusal
	}
	return s.ledger.pool.Unserved(len(s.lanes), f.entry.node, f.entry.fault)
}
