// Package lead decides, for the leader of one round, when to send each part of its block and which
// transactions go in it.
//
// Parts leave as soon as there is enough for one, so that validators check most of the block while they
// would otherwise be idle, and only a small last part stands between the due time and the votes. Room
// in the block is let out evenly over the period, so a backlog can neither take it all at the start nor
// make the last part large.
package lead

import (
	"time"

	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/spread"
)

const (
	// A part of fullPart is cheap to spread and to check, for each of its transactions.
	fullPart    = 192 << 10
	largestPart = 512 << 10
	// A smaller part than this goes only if the block cannot do without it.
	smallestPart = 48 << 10
	// closingPart is the least that is worth sending closingLead before the end, to shrink the last part.
	closingPart = 12 << 10
	closingLead = 30 * time.Millisecond
	// A tenth of the room is kept for those who come last, whatever a backlog has taken.
	keptForLast = 10
	// lateWithin is how near the due time a part has no time for a second crossing.
	lateWithin = 300 * time.Millisecond
	// graceForChecks is how long a block that is due waits for what came in time and is being checked.
	graceForChecks = 30 * time.Millisecond
	// Parts that hold nothing are few, so this leaves room for the opening and the last.
	mostEarlyParts = spread.MaxParts - 32
)

// A Leader is one round's progress through its block.
type Leader struct {
	pace  *pace.Pace
	queue mempool.Queue
	limit int

	// room is what the block may take just now, as reckoned at roomAt.
	room   int
	roomAt time.Duration

	begunAt, sentAt                           time.Duration
	parts, bytes                              int
	started, toppedUp, opened, closing, ended bool
}

// New starts a round's block, after so many at this height that were too slow.
func New(p *pace.Pace, failed int, now time.Duration) *Leader {
	return &Leader{pace: p, limit: p.BlockBytes(failed), begunAt: now, sentAt: now}
}

// A Moment is what a leader goes by.
type Moment struct {
	// Due is when the block should be proposed. It must not be opened before OpenFrom.
	Due, OpenFrom time.Duration
	// Checking means that transactions which came by Due are not in the pool yet.
	Checking bool
	// Scarce means that the last block ran out of work. This one's would go to whoever came first, so
	// nothing leaves before the opening, when all take turns.
	Scarce bool
}

// A Cut is the next step. If it neither opens the block nor has entries nor ends it, it is a sign of life.
type Cut struct {
	Entries     []*mempool.Entry
	Opens, Ends bool
	Haste       spread.Haste
}

// Ended reports whether the last cut has been made.
func (l *Leader) Ended() bool { return l.ended }

// HasRoom reports whether the block will soon want more than what waits for it.
func (l *Leader) HasRoom() bool { return l.queue.Bytes() < min(l.room+l.limit/8, l.limit-l.bytes) }

// NeededAt returns when the leader will next want all that has reached it.
func (l *Leader) NeededAt(m Moment) time.Duration {
	switch {
	case l.ended:
		return pace.Never
	case !l.opened:
		return l.opensAt(m)
	case !l.closing:
		return m.Due - closingLead
	default:
		return m.Due
	}
}

func (l *Leader) opensAt(m Moment) time.Duration {
	return min(max(m.Due-l.pace.Lead(l.bytes+l.queue.Bytes()), m.OpenFrom), m.Due)
}

// Next returns the cut that is due, if any.
func (l *Leader) Next(pool *mempool.Pool, m Moment, alarm *pace.Alarm) (cut Cut, due bool) {
	if l.ended {
		return cut, false
	}
	l.queue.Fill(pool)
	l.accrue(m.Due, alarm.Now)
	waiting := min(l.queue.Bytes(), l.room)
	isDue := alarm.Reached(m.Due) && (!m.Checking || alarm.Reached(m.Due+graceForChecks))
	cut.Opens = !l.opened && alarm.Reached(l.opensAt(m))
	if m.Scarce && !l.opened && !cut.Opens {
		waiting = 0
	}
	closes := !l.closing && l.opened && alarm.Reached(m.Due-closingLead)
	l.closing = l.closing || closes
	switch {
	case isDue || cut.Opens:
	case l.parts >= mostEarlyParts:
		return cut, false
	case waiting >= min(fullPart, l.limit/4) || closes && waiting >= closingPart:
	case !alarm.Reached(l.sentAt + l.pace.Beat()):
		if l.queue.Bytes() > l.room && alarm.Now < m.Due {
			alarm.Set(alarm.Now + l.pace.Period()/16)
		}
		return cut, false
	case waiting < smallestPart:
		waiting = 0
	}
	if waiting > 0 {
		cut.Entries = l.queue.Take(min(l.room, largestPart))
	}
	bytes := mempool.BytesOf(cut.Entries)
	l.room, l.bytes = l.room-bytes, l.bytes+bytes
	cut.Ends = isDue && (bytes == 0 || waiting <= largestPart || l.parts >= mostEarlyParts)
	l.parts, l.sentAt, l.opened, l.ended = l.parts+1, alarm.Now, l.opened || cut.Opens, cut.Ends
	switch {
	case isDue || closes:
		cut.Haste = spread.Last
	case m.Due-alarm.Now < lateWithin:
		cut.Haste = spread.Late
	}
	return cut, true
}

// accrue lets out the block's room over the period that ends when it is due. A leader that starts late
// has what it missed at once. Room that goes unused is kept only up to a third of the block, and near
// the end an eighth.
func (l *Leader) accrue(due, now time.Duration) {
	period, until := l.pace.Period(), min(now, due)
	if !l.started {
		l.started, l.roomAt = true, due-period
	}
	if until > l.roomAt {
		l.room += int(time.Duration(l.limit-l.limit/keptForLast) * (until - l.roomAt) / period)
		l.roomAt = until
	}
	// A leader that has only begun may still be waiting for all that was meant for it.
	if kept := l.limit / 3; now-l.begunAt > period/4 && !l.toppedUp {
		if l.opened && due-now < lateWithin {
			kept = l.limit / 8
		}
		l.room = min(l.room, kept)
	}
	if now >= due && !l.toppedUp {
		l.room, l.toppedUp = max(l.room, 0)+l.limit/keptForLast, true
	}
	l.room = min(l.room, l.limit-l.bytes)
}
