// Package lead decides, for the leader of one round, when to send each part of its block and which
// transactions go in it.
//
// Parts leave as soon as there is enough for one, so that validators check most of the block while they
// would otherwise be idle, and only a small last part stands between the due time and the votes. The
// validators' window is a rate, so the leader sends no faster than that. Fresh transactions go first.
package lead

import (
	"cmp"
	"math"
	"time"

	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/verify"
)

const (
	// A part of fullPart is cheap to spread and to check, for each of its transactions. A large block's
	// parts grow to largePart, since each costs every validator a wait for a core. Only in the middle of a very large one do they grow further.
	fullPart    = 192 << 10
	largePart   = 512 << 10
	largestPart = 1536 << 10
	// A smaller part than this goes only if the block cannot do without it.
	smallestPart = 48 << 10
	// closingPart is the least that is worth sending closingLead before the end, to shrink the last part.
	closingPart = 12 << 10
	closingLead = 30 * time.Millisecond
	// However much is fresh, a backlog gets one byte for each of shares, so that it cannot starve.
	shares = 8
	// lateWithin is how near the due time a part has no time for a second crossing.
	lateWithin = 300 * time.Millisecond
	// Parts that hold nothing are few, so this leaves room for the opening and the last.
	mostEarlyParts = spread.MaxParts - 32
)

// A Leader is one round's progress through its block.
type Leader struct {
	pace  *pace.Pace
	queue mempool.Queue

	// window is the block's limit, and room what it may take just now, as reckoned at roomAt.
	window, room int
	// proven bounds the block until the leader's links have shown more.
	proven int
	// part is the most that one cut may hold.
	part int
	// backlog is the bytes that a backlog has had. It may fill the block to lowWater, which rises until the due time.
	backlog, lowWater int
	roomAt            time.Duration
	lot               mempool.Lot

	begunAt, sentAt                 time.Duration
	parts, bytes                    int
	started, opened, closing, ended bool
}

// New starts a round's block.
func New(p *pace.Pace, now time.Duration) *Leader { return &Leader{pace: p, begunAt: now, sentAt: now} }

// A Moment is what a leader goes by.
type Moment struct {
	// Due is when the block should be proposed. It must not be opened before OpenFrom.
	Due, OpenFrom time.Duration
	// Delay is how much a wait for attendance has added to Due. That wait may end at any moment.
	Delay time.Duration
	// Window is how many bytes the block may hold, which can change while it streams. A backlog may fill it to Backlog.
	Window, Backlog int
	// Proven, unless 0, is how much of that the leader's links are known to carry so far.
	Proven int
	// AtOnce, if over half of the window, is what even a leader that starts late may take.
	AtOnce int
	// Work tells how long a block of so many bytes keeps a validator busy.
	Work func(bytes int) time.Duration
	// Sending tells how long they take to leave the leader, and Part how many its link should be given at once.
	Sending func(bytes int) time.Duration
	Part    int
	// Checking means that transactions which came by Due are not in the pool yet.
	Checking bool
	// Scarce means that the last block ran out of work. This one's would go to whoever came first, so
	// nothing leaves before the opening, when all take turns.
	Scarce bool
	// Lot rounds the shares of the backlog and of urgent transactions.
	Lot mempool.Lot
}

// A Cut is the next step. If it neither opens the block nor has entries nor ends it, it is a sign of life.
type Cut struct {
	Entries     []*mempool.Entry
	Opens, Ends bool
	Haste       spread.Haste
}

// LotOf returns the lot of a turn. An irrational step spreads the lots evenly, and this one is not in step with a forwarder's.
func LotOf(turn uint64) mempool.Lot {
	_, lot := math.Modf(float64(uint32(turn)) * math.Sqrt(3))
	return mempool.Lot(lot)
}

// Ended reports whether the last cut has been made.
func (l *Leader) Ended() bool { return l.ended }

// Appetite says of which kind the block will soon want more than what waits for it.
func (l *Leader) Appetite() verify.Appetite {
	soon, fresh := min(l.room+l.window/shares, l.window-l.bytes), l.queue.Fresh.Bytes()
	return verify.Appetite{Fresh: fresh < soon, Backlog: l.queue.Backlog.Bytes() < l.backlogRoom(fresh, l.window)+l.window/shares/2}
}

// Bytes returns the size of the transactions that have been cut.
func (l *Leader) Bytes() int { return l.bytes }

// Spare returns the room for which the leader has nothing fresh, checked or not.
func (l *Leader) Spare(unchecked int) int {
	return max(l.window-l.bytes-l.queue.Fresh.Bytes()-unchecked, 0)
}

// Bound names what has kept the block from being larger. limit is the name of what set its window.
func (l *Leader) Bound(limit string, unchecked int) string {
	isNear := func(most int) bool { return l.bytes >= most-most/16 }
	switch {
	case l.queue.Bytes()+unchecked == 0:
		return "no more waited"
	case isNear(l.window):
		return limit
	case isNear(l.proven):
		return "the leader's unproven uplink"
	case l.room < l.queue.Bytes():
		return "time to send"
	case l.queue.Bytes() == 0:
		return "time to check"
	default:
		return "no more waited"
	}
}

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
	return min(max(m.Due-pace.Lead(m.Work(l.bytes+l.queue.Bytes())), m.OpenFrom), m.Due)
}

// Next returns the cut that is due, if any.
func (l *Leader) Next(pool *mempool.Pool, m Moment, alarm *pace.Alarm) (cut Cut, due bool) {
	if l.ended {
		return cut, false
	}
	l.queue.Fill(pool)
	l.accrue(m, alarm.Now)
	tapered := l.tapered(m, alarm.Now)
	l.part = min(l.part, max(tapered, largePart))
	nearsEnd := alarm.Reached(m.Due - closingLead)
	fresh, backlog := l.split(l.usable(nearsEnd))
	waiting := fresh + backlog
	isDue := alarm.Reached(m.Due) && (!m.Checking || alarm.Reached(m.Due+l.graceForChecks()))
	cut.Opens = !l.opened && alarm.Reached(l.opensAt(m))
	if m.Scarce && !l.opened && !cut.Opens {
		waiting = 0
	}
	closes := !l.closing && l.opened && nearsEnd
	l.closing = l.closing || closes
	switch {
	// Near the end, an opening of its own would only hold up the last part at the helpers.
	case isDue || cut.Opens && !nearsEnd:
	case l.parts >= mostEarlyParts:
		return cut, false
	case waiting >= min(l.enoughForAPart(), max(tapered, fullPart)) || closes && waiting >= closingPart:
	case !alarm.Reached(l.sentAt + l.pace.Beat()):
		if l.queue.Bytes() > waiting && alarm.Now < m.Due {
			alarm.Set(alarm.Now + l.pace.Period()/16)
		}
		return cut, false
	case waiting < smallestPart:
		waiting = 0
	}
	if waiting > 0 {
		room := min(l.usable(nearsEnd), l.part)
		_, backlog = l.split(room)
		old := l.queue.Backlog.Take(backlog)
		l.backlog += mempool.BytesOf(old)
		cut.Entries = append(l.queue.Fresh.TakeUrgent(room-mempool.BytesOf(old), l.lot), old...)
	}
	bytes := mempool.BytesOf(cut.Entries)
	l.room, l.bytes = l.room-bytes, l.bytes+bytes
	cut.Ends = isDue && (bytes == 0 || waiting <= l.part || l.parts >= mostEarlyParts)
	l.parts, l.sentAt, l.opened, l.ended = l.parts+1, alarm.Now, l.opened || cut.Opens, cut.Ends
	switch {
	case nearsEnd:
		cut.Haste = spread.Last
	case m.Due-alarm.Now < lateWithin:
		cut.Haste = spread.Late
	}
	return cut, true
}

// tapered is a size of part that is small at both ends of a block, since nobody can check or run any of a part before it is
// whole. That matters only while blocks keep validators busy.
func (l *Leader) tapered(m Moment, now time.Duration) int {
	period := l.pace.Period()
	if m.Work(0) < period/4 {
		return largestPart
	}
	return int(time.Duration(l.bytes) * (m.Due - now) / period / 4)
}

// graceForChecks is how long a block that is due waits for what came in time and is being checked. Whatever
// misses it waits ten times as long.
func (l *Leader) graceForChecks() time.Duration { return min(l.pace.Period()/10, 100*time.Millisecond) }

// enoughForAPart is never so little that the largest transaction would fit in neither class's share.
func (l *Leader) enoughForAPart() int {
	return max(min(max(fullPart, l.bytes/4), l.part, l.window/4, l.proven/2), 2*chain.MaxTxBytes)
}

// split shares out some of the room between what is fresh and the backlog.
func (l *Leader) split(room int) (fresh, backlog int) {
	fresh = min(l.queue.Fresh.Bytes(), room)
	backlog = min(l.queue.Backlog.Bytes(), l.backlogRoom(fresh, room), room)
	return min(fresh, room-backlog), backlog
}

// backlogRoom is the backlog's share or, if that is more, what fresh transactions leave of some room.
func (l *Leader) backlogRoom(fresh, room int) int {
	return max(l.backlogShare(fresh, room)-l.backlog, min(l.lowWater-l.bytes, room)-fresh, 0)
}

// backlogShare is what a backlog may have of the block so far, whatever is fresh. A block that is too small to be shared
// gives it a lump or nothing, by lot.
func (l *Leader) backlogShare(fresh, room int) int {
	share, lump, block := (l.bytes-l.backlog+fresh)/shares, 0, l.bytes+room
	switch next := l.queue.Backlog.NextBytes(); {
	case block-share < chain.MaxTxBytes:
		// The largest fresh transaction would never fit beside the share.
		share, lump = 0, block
	case next > l.window/2/shares:
		lump = next
	}
	if l.backlog == 0 && l.lot.Admits(lump, block/shares) {
		return max(share, lump)
	}
	return share
}

// accrue lets out at least half of the window at once, and the rest at a rate that the leader's link sustains, until the last
// of it could just leave in time. So a leader that starts late makes a smaller block, and the ledger gets back on time.
// Unused room builds up to half the window, since validators cannot save up their idle time.
func (l *Leader) accrue(m Moment, now time.Duration) {
	period, sending := l.pace.Period(), m.Sending(m.Window)
	until, span := min(now, m.Due-m.Delay-sending/3), max(sending*7/4, period/2)
	most := max(l.room, m.Window/2)
	if !l.started || l.bytes == 0 && now-l.begunAt < period/4 {
		l.started, l.room, l.roomAt, most = true, max(m.AtOnce, m.Window/2), l.begunAt, m.Window
	}
	if until > l.roomAt {
		l.room, l.roomAt = l.room+int(time.Duration(m.Window)*(until-l.roomAt)/span), until
	}
	l.window, l.part, l.lot = m.Window, min(max(m.Part, smallestPart), largestPart), m.Lot
	l.lowWater = int(time.Duration(m.Backlog) * max(period-max(m.Due-m.Delay-now, 0), 0) / period)
	l.room, l.proven = max(min(l.room, most, l.window-l.bytes), 0), cmp.Or(m.Proven, m.Window)
}

// usable keeps a little of the window for the end, so that one entry node's flood does not shut out what others bring late.
func (l *Leader) usable(nearsEnd bool) int {
	most := min(l.window, l.proven)
	if !nearsEnd {
		most -= most / 16
	}
	return max(min(l.room, most-l.bytes), 0)
}
