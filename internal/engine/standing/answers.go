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
// sample before, and the better of the two stands.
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
	if t.answers, t.slowest = t.answers+1, max(t.slowest, now-askedAt); t.answers >= min(quickestAnswers, members/3+1) {
		*t = answerTimer{took: t.slowest, before: t.took, sampledAt: now}
	}
}

// current returns the time that two samples agree on, and the newest. A ledger that runs asks nothing, so they are
// forgotten once the next would have been due.
func (t *answerTimer) current(now time.Duration) (sure, likely time.Duration) {
	if sure = min(t.took, t.before); now > t.sampledAt+pace.GiveUpAfter+4*sure {
		return 0, 0
	}
	return sure, t.took
}
