package lead

import (
	"slices"
	"time"

	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/spread"
)

// Opened reports whether the turn's full block has been opened.
func (l *Leader) Opened() bool { return l.opened }

// IsLight reports whether the turn has taken under half of a window, with all that is fresh and waits. Quick blocks cost
// messages and flushes, which a ledger can spare only while it is far from full.
func (l *Leader) IsLight(window int) bool { return l.bytes+l.queue.Fresh.Bytes() <= window/2 }

// Quick returns the cut that opens and ends a quick block, if transactions wait and an uptime has come. The window
// and the queue go on to the turn's next block. isBegun means that earlier parts of the block hold transactions.
func (l *Leader) Quick(pool *mempool.Pool, m Moment, at time.Duration, isBegun bool, alarm *pace.Alarm) (cut Cut, due bool) {
	if l.queue.Fill(pool); l.queue.Bytes() == 0 && !isBegun || !alarm.Reached(at) {
		return cut, false
	}
	l.accrue(m, alarm.Now)
	fresh, backlog := l.split(min(l.usable(false), l.part))
	old := l.queue.Backlog.Take(backlog)
	// Around the end of a turn, entry nodes send to both leaders.
	entries := slices.DeleteFunc(append(l.queue.Fresh.Take(fresh), old...), (*mempool.Entry).Gone)
	if len(entries) == 0 && !isBegun {
		return cut, false
	}
	bytes := mempool.BytesOf(entries)
	l.room, l.bytes, l.backlog = l.room-bytes, l.bytes+bytes, l.backlog+mempool.BytesOf(old)
	l.parts, l.sentAt = 0, alarm.Now
	return Cut{Entries: entries, Opens: true, Ends: true, Haste: spread.Only}, true
}
