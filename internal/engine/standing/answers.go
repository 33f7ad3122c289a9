package standing

import (
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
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

func (*answerTimer) onQuestion(p *peerset.Peer, now time.Duration) {
	p.Questions, p.QuestionedAt = p.Questions+1, now
}

func (t *answerTimer) onAnswer(p *peerset.Peer, members int, now time.Duration) {
	if p.Questions == 0 {
		return
	}
	if p.Questions--; p.Questions > 0 || p.Seat < 0 || p.QuestionedAt < t.sampledAt {
		return
	}
	if t.answers, t.slowest = t.answers+1, max(t.slowest, now-p.QuestionedAt); t.answers >= min(quickestAnswers, members/3+1) {
		*t = answerTimer{took: t.slowest, before: t.took, sampledAt: now}
	}
}

// current forgets a sample once the next would have been due, since a ledger that runs asks nothing.
func (t *answerTimer) current(now time.Duration) time.Duration {
	took := min(t.took, t.before)
	if now > t.sampledAt+pace.GiveUpAfter+4*took {
		return 0
	}
	return took
}
