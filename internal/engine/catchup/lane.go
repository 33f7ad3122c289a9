package catchup

import (
	"cmp"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/p2p/wire"
)

// A kind groups the requests whose answers are of like size.
type kind int

const (
	kindBody kind = iota
	kindRecord
	kindChunk
	kindManifest
	kindSigners
	kindAncestors
	kinds
)

func (r request) kind() kind {
	switch {
	case r.chunk.Piece > 0:
		return kindChunk
	case r.block == wire.WantBlock{}:
		return kindManifest
	case r.block.Part == wire.PartAll:
		return kindRecord
	case r.block.Part == wire.PartSigners:
		return kindSigners
	case r.block.Part == wire.PartAncestors:
		return kindAncestors
	}
	return kindBody
}

// A lane is what whole answers have shown of the node's own link. Validators have one and strangers
// another, so nothing that a stranger does or leaves undone sets the pace at which validators are asked.
type lane struct {
	// budget bounds the bytes of the answers that are owed, late ones included.
	budget   int
	halvedAt time.Duration
	// answerBytes is the best guess at the next answer of each kind, or 0 before the first.
	answerBytes [kinds]int
	// slow is the least wait for each kind, on a link that cannot carry one answer in the usual time.
	slow [kinds]time.Duration
}

const (
	leastAnswerWait = pace.AnswerWait / 4
	slowestByte     = 400 * time.Nanosecond
	// slowestAnswer bounds every wait. It has room for a chunk at 35 kbit/s.
	slowestAnswer = time.Minute
	firstBudget   = 1 << 20
	leastBudget   = 32 << 10
	// firstGuess stands for an answer's size until one has come.
	firstGuess = 128 << 10
)

func (l *lane) room() int { return cmp.Or(l.budget, firstBudget) }

func (l *lane) guess(k kind) int { return cmp.Or(l.answerBytes[k], firstGuess) }

// usualWait is short for a block that is to be run, since the node can do nothing without it. A cold
// connection needs several round trips for one.
func (l *lane) usualWait(k kind, roundTrip time.Duration) time.Duration {
	if k != kindBody {
		return pace.AnswerWait
	}
	return min(leastAnswerWait+6*roundTrip+time.Duration(l.answerBytes[k])*slowestByte, pace.AnswerWait)
}

// onLate halves the budget, once for all the questions that were put under it.
func (l *lane) onLate(q *question, now time.Duration) {
	if q.askedAt >= l.halvedAt {
		l.budget, l.halvedAt = max(l.room()/2, leastBudget), now
	}
}

// onAnswer learns from a whole answer, which came while so many bytes were owed.
func (l *lane) onAnswer(q *question, bytes, owed int, now time.Duration) {
	k, took := q.kind(), now-q.askedAt
	l.answerBytes[k] = max(bytes, l.answerBytes[k]/2, 1)
	// The budget at most doubles in a round of answers, so those that take half their time will still be on time.
	if took <= q.usual/2 && 2*max(owed, bytes) >= l.room() {
		l.budget = min(l.room()+bytes, windowBytes)
	}
	// One source can be slow on purpose. If a second try is slow too, it is the link.
	if q.isRepeat && took > q.usual {
		l.slow[k] = min(2*took, slowestAnswer)
	} else {
		l.slow[k] = min(l.slow[k], max(2*took, l.slow[k]/2))
	}
}
