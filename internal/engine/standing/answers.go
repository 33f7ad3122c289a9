package standing

import (
	"time"

	"harbor/internal/engine/pace"
)

// quickestAnswers is how many must have come for a sample. Slow or faulty peers thus cannot lengthen it, and one
// neighbour cannot hide the queue to all the others.
const quickestAnswers = 3

// An answerTimer measures the true round trip to the validators, with its queues, by their answers to Ask.
//
// The end of a cut or a freeze brings many late answers too. So a sample counts only questions that were asked after the
// sample before, and the better of the two stands. Two cuts must not pass for one queue either, so a sample is forgotten
// as soon as the ledger has run.
type answerTimer struct {
	// took is the newest sample, which was complete at sampledAt, and before the one before.
	took, before, sampledAt time.Duration
	// answers have come for the next sample, the slowest of them after slowest.
	answers int
	slowest time.Duration
}

// onAnswer takes the answer to a question that was asked at an uptime.
func (t *answerTimer) onAnswer(askedAt time.Duration, members int, now time.Duration) {
	if askedAt < t.sampledAt {
		return
	}
	if askedAt > t.expiry() {
		*t = answerTimer{sampledAt: askedAt}
	}
	if t.answers, t.slowest = t.answers+1, max(t.slowest, now-askedAt); t.answers >= min(quickestAnswers, members/3+1) {
		*t = answerTimer{took: t.slowest, before: t.took, sampledAt: now}
	}
}

// expiry is when the next sample would have been due. A ledger that runs asks nothing.
func (t *answerTimer) expiry() time.Duration {
	return t.sampledAt + pace.GiveUpAfter + 4*min(t.took, t.before)
}

// current returns the time that two samples agree on, and the newest.
func (t *answerTimer) current(now time.Duration) (sure, likely time.Duration) {
	if now > t.expiry() {
		return 0, 0
	}
	return min(t.took, t.before), t.took
}

// OnFinal takes a block's round, and how long it took from when it was due, or 0 if the node only caught up on it.
// One that needed no more than the usual patience shows that nothing queues.
func (w *Watcher) OnFinal(round uint32, took time.Duration) {
	if round == 0 && took > 0 && took <= w.Pace.LedgersPatience() {
		w.answers = answerTimer{sampledAt: w.Uptime()}
	}
}
