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
	// unanswered counts the questions since the last answer or block. They came to a whole wave at waveAt.
	unanswered int
	waveAt     time.Duration
}

func (t *answerTimer) onQuestion(p *peerset.Peer, now time.Duration) {
	p.Questions, p.QuestionedAt = p.Questions+1, now
	if t.unanswered++; t.unanswered == AskedAtOnce {
		t.waveAt = now
	}
}

// onAnswer reports whether the peer owed one, and now owes no more.
func (t *answerTimer) onAnswer(p *peerset.Peer, members int, now time.Duration) bool {
	if p.Questions == 0 {
		return false
	}
	p.Questions, t.unanswered = p.Questions-1, 0
	if p.Questions == 0 && p.Seat >= 0 && p.QuestionedAt >= t.sampledAt {
		if t.answers, t.slowest = t.answers+1, max(t.slowest, now-p.QuestionedAt); t.answers >= min(quickestAnswers, members/3+1) {
			*t = answerTimer{took: t.slowest, before: t.took, sampledAt: now}
		}
	}
	return p.Questions == 0
}

// current returns the time that two samples agree on, and that which the newest signs suggest. A ledger that runs asks
// nothing, so a sample is forgotten once the next would have been due.
func (t *answerTimer) current(now time.Duration) (sure, likely time.Duration) {
	if now <= t.sampledAt+pace.GiveUpAfter+4*min(t.took, t.before) {
		sure, likely = min(t.took, t.before), t.took
	}
	if t.unanswered >= AskedAtOnce {
		likely = max(likely, now-t.waveAt)
	}
	return sure, likely
}
