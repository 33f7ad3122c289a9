// Package pace holds every duration of a block's life. All follow from the block interval,
// from round trips, and from how the last blocks went.
//
// One block at an interval of a second, across three continents, in ms from when it is due:
//
//	−820  The parent is final. Entry nodes forward to the leader, ever more often.
//	−570  The leader sends a part whenever it has enough for one, and at least once a Beat, so that
//	      its silence is noticed before the block is due. Everyone checks each part's signatures.
//	−130  A Lead before the end it sends the opening, and everyone starts to run the block.
//	   0  It sends the last, small part, and then the signed header.
//	 +50  One crossing later, validators have run the same parts to the same header, and prepare.
//	+180  After two more crossings the block is final. The Usual time is the median of these.
//
// Whatever is overdue by more than the Patience costs the leader its round.
package pace

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/ledger"
)

const (
	// leastPatience covers a lost packet, or a busy machine's wait for a core.
	leastPatience = 200 * time.Millisecond
	mostPatience  = 3 * time.Second
	// firstUsual stands for the blocks that a node which has just started did not see.
	firstUsual = 560 * time.Millisecond
	leastBeat  = 250 * time.Millisecond
	// leastLead covers passing the opening on and checking it. Distance adds nothing, since the
	// proposal has as far to go.
	leastLead = 80 * time.Millisecond
	// stepsOfBlock is how often a block waits for some node to wake: for three crossings, three flushes, its
	// check and its run.
	stepsOfBlock = 8

	// AttendanceWait counts from when a block is final, and lets the commits of a distant region reach the next leader.
	AttendanceWait = LongestTrip / 2
	// LongAttendanceWait counts from when that leader's block is due, and is for a validator that is later still.
	LongAttendanceWait = time.Second
	// RelayLead is how long before its proposal a leader wants the relay's packets. On a busy machine
	// the relay's four calls can take most of that.
	RelayLead = 500 * time.Millisecond
	// StalledAfter is how long after a block was due the operator is told that the ledger has stopped.
	StalledAfter = 4 * time.Second
	// AbsentAfter is how long blocks must leave a validator out before it is called absent. One late vote is no news.
	AbsentAfter = 5 * time.Second
	// LongestTrip is the most that is allowed for a round trip, which a peer can lengthen at will.
	LongestTrip = 400 * time.Millisecond
)

// Pace is what one node has learnt from the blocks that it voted on.
type Pace struct {
	interval time.Duration
	// took holds how long the newest blocks needed, from due to final. Their median is out of the
	// reach of leaders with under a third of the turns.
	took  [7]time.Duration
	count int
	usual time.Duration
	// lag is what a block would take if every node were as late as this one has lately been, as of wokeAt.
	lag, wokeAt time.Duration
	// queue is how much longer than any distance explains the peers' answers have lately taken, and likelyQueue a quicker guess at that.
	queue, likelyQueue time.Duration
	wasQueued          bool
	quick
}

// New returns the pace of a node that has seen nothing, and is therefore patient.
func New() *Pace {
	p := &Pace{usual: firstUsual}
	for i := range p.took {
		p.took[i] = firstUsual
	}
	return p
}

// SetInterval takes the ledger's block interval, which a vote may change.
func (p *Pace) SetInterval(interval time.Duration) { p.interval = interval }

// Observe takes a block that was final so long after it was due.
func (p *Pace) Observe(took time.Duration) {
	// A leader whose clock is ahead has its block final before it is due here.
	p.took[p.count%len(p.took)] = max(took, 0)
	p.count++
	sorted := p.took
	slices.Sort(sorted[:])
	p.usual = sorted[len(sorted)/2]
}

// Woke takes a timer that was due at one uptime and ran at another. A node that runs late cannot tell a late
// leader from its own delay. It knows that at once, and would learn from slow blocks only once they end.
func (p *Pace) Woke(due, now time.Duration) {
	p.lag, p.wokeAt = max(min((now-due)*stepsOfBlock, mostPatience), p.lag-(now-p.wokeAt)/2), now
}

// Usual is the time from due to final.
func (p *Pace) Usual() time.Duration { return p.usual }

// Period is the time between blocks, which is longer than the interval where distance forces that.
func (p *Pace) Period() time.Duration { return max(p.interval, min(p.usual, LongestTrip)) }

// Patience is how long to wait for what is overdue. A network that is slow as a whole waits longer,
// since skipping rounds would only add to its load.
func (p *Pace) Patience() time.Duration {
	return max(p.LedgersPatience(), p.lag, 2*p.queue, p.quickPatience())
}

// LedgersPatience leaves out this node's own lateness, which is no reason to take old news for fresh.
func (p *Pace) LedgersPatience() time.Duration {
	return min(max(leastPatience, p.usual*5/4), mostPatience)
}

// Retry is how long to wait for a helper before turning to another. It hardly grows with the patience,
// or helpers that withhold would make blocks slow, and slow blocks make their withholding dearer.
func (p *Pace) Retry() time.Duration {
	return min(p.Patience(), max(leastPatience*3/2, p.lag, 2*p.queue))
}

// BacklogAfter is the wait from which a pooled transaction gives way to fresh ones. One that only a skipped
// round or two have held up keeps its place.
func (p *Pace) BacklogAfter() time.Duration { return max(3*p.Period(), AbsentAfter) }

// Gather is how long a leader waits for the transactions that a skipped round has held up. Those that miss
// its block would wait for a whole one more.
func (p *Pace) Gather() time.Duration { return min(p.interval/14, 70*time.Millisecond) }

// Beat is the longest that a leader stays silent.
func (p *Pace) Beat() time.Duration { return max(leastBeat, p.interval/4) }

// Greets reports whether a leader starts its round with an empty part, straight to everyone. Whoever misses
// that has time to find a carrier before its transactions are due. Very short blocks have no such time.
func (p *Pace) Greets() bool { return p.interval > p.Beat() }

// Lead is how long before its block is due a leader sends the opening, if the block is so much work.
// No transaction can run before that, and no packet or evidence joins the block after it.
func Lead(work time.Duration) time.Duration { return leastLead + 2*work }

// Due returns how long from now the block after head should be proposed, and how long until its place on the
// grid, which may have passed.
//
// Blocks fall on a fixed grid of the wall clock, so delays do not add up. Each ledger's grid has its
// own offset, so that the nodes on one validator's machine take turns at the processor.
//
// On a quick ledger it is the turn's full block that is due. wasSkipped means that the last one is of a later round. It may then have
// come early, and this turn is the longer for that.
func Due(head *ledger.Head, slot uint8, clock chain.Time, wasSkipped bool) (due, place time.Duration) {
	interval := uint64(head.Settings.BlockInterval)
	offset := interval * (uint64(slot) * 382 % 1000) / 1000
	least := interval / 5
	if wasSkipped && head.Gap() > 0 {
		least = interval
	}
	earliest := uint64(head.LastFull().Time) + least
	onGrid := chain.Time(earliest + interval - (earliest+interval-offset)%interval)
	// The upper bound keeps a parent from the future, or a slow clock, from stopping the ledger. The
	// lower gives nearby commits a moment to join the attendance.
	place = min(onGrid.Since(clock), chain.Duration(interval+least)).Std()
	if head.IsQuick() {
		return max(place, 0), place
	}
	return max(place, head.Settings.BlockInterval.Std()/50), place
}
