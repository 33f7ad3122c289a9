package engine

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// standing is the node's view of its own health.
type standing struct {
	// networkHeight is the highest height that over a third of the power says it is at.
	networkHeight uint64
	// behind means that the current height is already decided, if that third is to be believed.
	behind bool
	// joined means that the node has, since it started, reached the height that its peers were at.
	joined      bool
	startHeight uint64
	startTime   chain.Time
	// twin says how the node learnt that another process uses its key.
	twin   string
	missed uint64
	turn   bool
	// progressAt is when the head last moved, and askedAt when a peer was last asked why it has not.
	progressAt, askedAt time.Duration
}

const (
	// turnLead is how long before its proposal a leader wants the relay's packets. On a busy machine
	// the relay's four calls can take most of that.
	turnLead = 500 * time.Millisecond
	// toleratedLag is how many blocks a node may trail by and still answer.
	toleratedLag = 3
	askEvery     = time.Second
	stalledAfter = 4 * time.Second
)

// weighClaims works out from what peers say whether the node is behind. Less than a third of the
// power cannot make it think so.
func (e *Engine) weighClaims() {
	h, s := e.height, &e.standing
	type claim struct{ height, power uint64 }
	var claims []claim
	for index, member := range h.set.Members() {
		ahead := claim{power: member.Power}
		for _, l := range e.linksTo(index) {
			ahead.height = max(ahead.height, l.claimed)
		}
		if ahead.height > h.rules.Number {
			claims = append(claims, ahead)
		}
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(b.height, a.height) })
	s.networkHeight, s.behind = h.rules.Number, false
	var power uint64
	for _, c := range claims {
		if power += c.power; h.set.IsOverThird(power) {
			s.networkHeight, s.behind = c.height, true
			break
		}
	}
	if e.sync.Doubts(e.Head()) {
		s.behind, s.joined = true, false
	} else if !s.joined && e.hasJoined() {
		s.joined = true
		// Peers sent no lock or vote while this node stood at an older height.
		if h.rules.Number > s.startHeight {
			e.broadcast(&wire.Message{Status: e.ownStatus(true)})
		}
	}
}

// hasJoined reports whether the node holds every block that peers had finished with when it started.
func (e *Engine) hasJoined() bool {
	h := e.height
	if h.rules.Number <= e.blocks.Last() {
		return false
	}
	if len(e.config.Keys) > 0 {
		return e.recovery.QuorumBefore(h.set, chain.Position{Height: h.rules.Number + 1})
	}
	// A follower meets too few validators for a quorum, so it goes by most of those that it does.
	level, ahead := 0, 0
	for _, l := range e.links.all {
		if l.claimed > h.rules.Number {
			ahead++
		} else if l.claimed > 0 && l.seat(h.set) >= 0 {
			level++
		}
	}
	return level > ahead
}

// CaughtUp reports whether the node's state is recent enough to answer from.
func (e *Engine) CaughtUp() bool {
	return e.standing.joined && e.standing.networkHeight <= e.height.rules.Number+toleratedLag
}

func (e *Engine) halted() bool { return e.blockTime() > e.Head().LeaseEnd }

// sawTwin ends all signing. Only a restart resumes it, since R1 and R2 then cover what the other
// process signed.
func (e *Engine) sawTwin(how string) {
	if e.standing.twin == "" {
		e.standing.twin = "another process uses this validator's key (" + how + "); this one has stopped signing: " +
			"stop the other, then restart this one"
		e.log.Error(e.standing.twin)
	}
}

// Turn reports whether the node wants a relay's packets now: it is about to lead, or it is halted.
func (e *Engine) Turn() bool { return e.standing.turn }

// watch keeps Turn up to date, and asks around when the head has stopped moving. A node that runs
// no round timer would otherwise never learn of a block that it missed.
func (e *Engine) watch(wake *alarm) {
	h, s, now := e.height, &e.standing, e.now()
	turn := e.CaughtUp() && !s.behind &&
		(e.halted() || h.rules.Leader() == h.rules.Self && wake.reached(h.rules.Due-turnLead, now))
	if turn != s.turn {
		s.turn = turn
		e.config.OnTurn()
	}
	overdue := max(s.progressAt, h.rules.Due)
	if !e.CaughtUp() {
		overdue = 0
	}
	if !wake.reached(max(overdue, s.askedAt)+askEvery, now) {
		return
	}
	s.askedAt = now
	wake.set(now + askEvery)
	if l := e.nextLink(func(*link) bool { return true }); l != nil {
		e.sendStatus(l, true)
	}
	if len(e.config.Keys) == 0 && len(e.links.all) < followerLinks/2 && e.stalled() {
		e.links.turn++
		e.chooseTargets()
	}
}

func (e *Engine) stalled() bool { return e.now() > e.height.rules.Due+stalledAfter }

// Status returns what the node says of itself.
func (e *Engine) Status() Status {
	h, head := e.height, e.Head()
	status := Status{
		Height: head.Height, Time: head.Time, Round: h.round.Round, NetworkHeight: e.standing.networkHeight - 1,
		CaughtUp: e.CaughtUp(), Halted: e.CaughtUp() && e.halted(), Missed: e.standing.missed,
		Signing: !e.stopped() && e.takesPart() && e.maySign(),
		Peers:   len(e.links.all), PoolTxs: e.txs.Len(), PoolBytes: e.txs.Bytes(), Problem: e.standing.twin,
	}
	status.Stalled = !status.Halted && e.stalled()
	if h.rules.Self >= 0 {
		status.Validator = h.set.Members()[h.rules.Self].Name
	}
	if e.stopped() {
		status.Problem = e.err.Error()
	}
	return status
}
