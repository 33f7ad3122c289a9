package consensus

import (
	"cmp"
	"time"

	"harbor/chain"
)

const (
	maxWait       = 10 * time.Second
	mostSkipTook  = 3 * time.Second
	firstRepeat   = time.Second
	slowestRepeat = 4 * time.Second
	// Past freeRounds, each round must last paceStep longer than the one before, up to slowestPace.
	freeRounds  = 8
	paceStep    = 50 * time.Millisecond
	slowestPace = time.Second
)

// wait is how long the current round waits for what is overdue. It grows by half with each round, so
// that some round is long enough however slow the network has become.
func (r *Rules) wait() time.Duration {
	// The patience goes past a third of maxWait only where answers have been seen to take that long.
	wait, longest := r.Patience, max(maxWait, 3*r.Patience)
	for round := uint32(0); round < r.round && wait < longest; round++ {
		wait += wait / 2
	}
	return min(wait, longest)
}

// SkipTook is how long this validator has waited for half of the power to join its skip, or 0. That takes one
// crossing, so no round can be quicker. A wait for the rest of a quorum may be an outage instead.
func (r *Rules) SkipTook(now time.Duration) time.Duration {
	if r.current.skippedAt == 0 {
		return 0
	}
	return min(cmp.Or(r.current.joinedAt, now)-r.current.skippedAt, mostSkipTook)
}

// timeout is how long the current round lasts once it has a proposal.
func (r *Rules) timeout() time.Duration { return 3 * r.wait() }

// doubtsOthers reports whether a third's skip only halves this validator's waits. That third may be the
// faulty and one honest validator whom they have kept in the dark, which must not cost a leader its turn.
func (r *Rules) doubtsOthers(s Situation) bool {
	return r.round == 0 && s.Leader == Present && s.CanBuild
}

// Expects returns when a leader's first word and its proposal should have come, given the round trip to it
// and when this validator last worked on its parts.
func (r *Rules) Expects(roundTrip, workedAt time.Duration) (begun, proposalAt time.Duration) {
	return r.expects(roundTrip, workedAt, r.wait())
}

func (r *Rules) expects(roundTrip, workedAt, wait time.Duration) (begun, proposalAt time.Duration) {
	// The leader may have begun the round a crossing later, and its word takes another.
	begun = r.current.opened + roundTrip
	proposalAt = max(r.current.start+roundTrip/2, begun)
	if r.Leeway > 0 {
		proposalAt = max(proposalAt, r.Due+r.Leeway+roundTrip/2)
	}
	// A block that keeps this validator busy keeps its leader and the others busy too.
	return begun, min(max(proposalAt, workedAt), proposalAt+2*wait)
}

// deadline is when to give up on the current round.
func (r *Rules) deadline(s Situation) time.Duration {
	wait, timeout := r.wait(), r.timeout()
	if s.OthersSkip {
		wait, timeout = wait/2, timeout/2
	}
	begun, proposalAt := r.expects(s.RoundTrip, s.WorkedAt, wait)
	isProposed := r.current.proposal != nil || s.OutlinedAt != 0
	if s.OutlinedAt != 0 {
		// A quick block is due when it comes, and is small.
		came := max(s.OutlinedAt, r.current.opened)
		proposalAt, timeout = min(proposalAt, max(came+s.RoundTrip/2, s.WorkedAt), came+2*wait), 2*wait
	}
	switch {
	case s.Leader == Faulty || r.current.proposal != nil && r.refuses(r.current.proposal):
		// No waiting would earn it this validator's vote.
		return 0
	case isProposed && s.Leader == Gone:
		// Collectors can still finish the round, but what the leader had not sent will never come.
		return proposalAt + timeout/2
	case isProposed:
		return proposalAt + timeout
	case s.Leader == Gone:
		return 0
	case s.Leader == Quiet:
		// Leaders that fell silent together share one wait.
		return s.QuietSince + s.RoundTrip/2 + r.Patience/2
	case r.round == 0 && r.SpokeAt != 0:
		// Within a turn, a new height gives the leader no new beat.
		return min(proposalAt, max(begun, max(r.SpokeAt, s.HeardAt)+r.Beat)) + wait
	default:
		return min(proposalAt, max(begun, s.HeardAt)+r.Beat) + wait
	}
}

// refuses reports whether a proposal fails C2 for a reason that time does not cure.
func (r *Rules) refuses(p *proposal) bool {
	if r.lock != nil {
		return r.lock.Block != p.block && !r.Signed(chain.KindPrepare)
	}
	return !p.fresh
}

// pace is how long the current round lasts at least. Some skips wait for no timeout, and with a third
// of the power faulty or away they could run through rounds, a flush each, as fast as messages travel.
// One with a proposal may come to last its whole timeout, since those who prepare that block must keep it.
func (r *Rules) pace() time.Duration {
	slowest := slowestPace
	if r.current.proposal != nil {
		slowest = max(slowest, r.timeout())
	}
	return min(paceStep*time.Duration(r.round-min(r.round, freeRounds)), slowest)
}

// skip sends skip once, and from then on repeats at growing intervals until the round ends.
func (r *Rules) skip(s Situation) Action {
	current := &r.current
	if s.HalfSkips && current.signed[chain.KindSkip] && current.joinedAt == 0 {
		current.joinedAt = s.Now
	}
	switch {
	case !current.signed[chain.KindSkip] && s.Now < current.opened+r.pace():
		return Action{Wake: current.opened + r.pace()}
	case !current.signed[chain.KindSkip]:
		return r.sign(chain.KindSkip, chain.Hash{})
	case current.repeatAfter == 0:
		current.skippedAt, current.repeatAfter = s.Now, max(firstRepeat, r.wait())
		current.repeatAt = s.Now + current.repeatAfter
	case s.Now >= current.repeatAt:
		current.repeatAfter = min(2*current.repeatAfter, max(slowestRepeat, r.wait()))
		current.repeatAt = s.Now + current.repeatAfter
		return Action{Repeat: true}
	}
	return Action{Wake: current.repeatAt}
}
