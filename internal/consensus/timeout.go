package consensus

import (
	"time"

	"harbor/chain"
)

const (
	// BasePatience covers building a full block and one crossing of the world, with room to spare.
	BasePatience  = 700 * time.Millisecond
	maxPatience   = 3 * time.Second
	maxWait       = 10 * time.Second
	firstRepeat   = time.Second
	slowestRepeat = 4 * time.Second
	// Past freeRounds, each round must last paceStep longer than the one before, up to slowestPace.
	freeRounds  = 8
	paceStep    = 50 * time.Millisecond
	slowestPace = time.Second
)

// NextPatience returns the patience for the next height, from the last one and from how long the
// last block took from its proposal until it was final. An overloaded network thus waits longer,
// where skipping rounds would only add to its load. It grows by half at most, since one slow block
// more often means that validators have just failed, and the next leader may be among them.
func NextPatience(last, took time.Duration) time.Duration {
	return min(max(BasePatience, last*9/10, took*3/2), last*3/2, maxPatience)
}

// proposalWait is how long the current round waits for its proposal.
func (r *Rules) proposalWait() time.Duration {
	return min(r.Patience+r.Patience/2*time.Duration(min(r.round, 100)), maxWait)
}

// timeout is how long the current round lasts once it has a proposal.
func (r *Rules) timeout() time.Duration { return 3 * r.proposalWait() }

// deadline is when to give up on the current round.
func (r *Rules) deadline(s Situation) time.Duration {
	switch {
	case r.current.proposal != nil && s.Leader == Gone:
		// Collectors can still finish the round, but what the leader had not sent will never come.
		return r.current.start + r.proposalWait()
	case r.current.proposal != nil:
		return r.current.start + r.timeout()
	case s.Leader == Gone:
		return 0
	case s.Leader == Quiet:
		// Leaders that fell silent together share one wait.
		return s.QuietSince + r.proposalWait()/3
	default:
		return r.current.start + r.proposalWait()
	}
}

// pace is how long the current round lasts at least. Some skips wait for no timeout, and with a third
// of the power faulty or away they could run through rounds, a flush each, as fast as messages travel.
func (r *Rules) pace() time.Duration {
	return min(paceStep*time.Duration(r.round-min(r.round, freeRounds)), slowestPace)
}

// skip sends skip once, and from then on repeats at growing intervals until the round ends.
func (r *Rules) skip(s Situation) Action {
	current := &r.current
	switch {
	case !current.signed[chain.KindSkip] && s.Now < current.opened+r.pace():
		return Action{Wake: current.opened + r.pace()}
	case !current.signed[chain.KindSkip]:
		return r.sign(chain.KindSkip, chain.Hash{})
	case current.repeatAfter == 0:
		current.repeatAfter, current.repeatAt = firstRepeat, s.Now+firstRepeat
	case s.Now >= current.repeatAt:
		current.repeatAfter = min(2*current.repeatAfter, slowestRepeat)
		current.repeatAt = s.Now + current.repeatAfter
		return Action{Repeat: true}
	}
	return Action{Wake: current.repeatAt}
}
