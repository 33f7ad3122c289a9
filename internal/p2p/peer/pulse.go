package peer

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Health is counted in sweeps and never read from the clock, so a process that was itself paused
// does not wake to find all its peers silent.
const (
	// patienceSweeps is how many sweeps may find a message unanswered before a ping follows it.
	patienceSweeps = 2
	// answerSweeps is how long a peer has to show any sign of life after a ping.
	answerSweeps = 3
	// cutSweeps is how many sweeps in a row may find sent bytes unacknowledged. TCP doubles its wait at every
	// try, so after a longer cut a new connection gets through seconds before the old one would.
	cutSweeps = 2
	// restSweeps is the mean gap between routine pings, which find a dead link that nobody uses and
	// keep the round trip current. With over fewLinks the gap grows, so that a process pings no more in all.
	restSweeps = 60
	fewLinks   = 30
	// roundTripSamples is how many of the latest round trips the estimate is the least of.
	roundTripSamples = 4
	// longestLag bounds what any wait allows for a slow path, which a peer can feign.
	longestLag = 30 * time.Second
)

// A pulse tracks whether a link's peer is alive, and how far away it is.
type pulse struct {
	heard    atomic.Bool // a frame has come since the last sweep
	expects  atomic.Bool // an urgent message has gone since the last frame came
	handling atomic.Bool // the reader is in the handler, and cannot hear

	// Used by the sweep alone.
	unanswered int           // sweeps in a row that found a message unanswered
	silent     int           // sweeps since a ping after which nothing was heard, from 1; otherwise 0
	cut        int           // sweeps in a row that found sent bytes unacknowledged
	grace      int           // sweeps that the path's lag adds to answerSweeps and cutSweeps
	rest       int           // sweeps to go until a routine ping; the first comes at once, to better the handshake's sample
	restAtMost int           // the mean of the last rest
	resendGap  time.Duration // the longest that TCP has been told to wait between two tries

	mu        sync.Mutex
	pingedAt  time.Time // zero when no pong is due
	knockedAt time.Time
	number    uint16
	samples   []time.Duration // newest last
}

func (p *pulse) expectAnswer() { p.expects.Store(true) }

func (p *pulse) hear() {
	p.heard.Store(true)
	p.expects.Store(false)
}

// sweep reports whether to ping the peer now, or to give it up. The process has so many links.
func (p *pulse) sweep(links int) (ping, dead bool) {
	p.rest--
	heard := p.heard.Swap(false)
	if heard || p.handling.Load() {
		p.unanswered, p.silent = 0, 0
		if !heard {
			// Our own handler is slow. The peer's pings lie unread, so it needs another sign of life.
			return true, false
		}
	}
	if p.silent > 0 {
		p.silent++
		return false, p.silent > answerSweeps+p.grace
	}
	if p.expects.Load() {
		p.unanswered++
	}
	if p.unanswered < patienceSweeps && p.rest > 0 {
		return false, false
	}
	// The first samples are taken while a whole machine starts, so better ones follow soon, unless none could matter.
	// Many links take longer to start, and pings meanwhile would only time the delay that they add to.
	shortest, longest := 2*max(links, fewLinks)/fewLinks, restSweeps*max(links, fewLinks)/fewLinks
	if p.restAtMost = min(max(4*p.restAtMost, shortest), longest); p.roundTrip() < Nearby/2 {
		p.restAtMost = longest
	}
	p.silent, p.rest = 1, p.restAtMost/2+rand.N(p.restAtMost)+1
	return true, false
}

// ask returns the number for a new ping. It is random so that a peer cannot look nearer than it is
// by answering early.
func (p *pulse) ask(now time.Time, hasSetClock bool) uint16 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pingedAt, p.number = now, uint16(rand.Uint32())&^clockWasSet
	if hasSetClock {
		p.number |= clockWasSet
	}
	return p.number
}

func (p *pulse) answer(number uint16, now time.Time) (roundTrip time.Duration, isTrue bool) {
	p.mu.Lock()
	pingedAt, matches := p.pingedAt, number == p.number
	p.pingedAt = time.Time{} // one guess a ping
	p.mu.Unlock()
	if !matches || pingedAt.IsZero() {
		return 0, false
	}
	p.record(now.Sub(pingedAt))
	return now.Sub(pingedAt), true
}

// takeKnock reports whether a knock may cause a ping. Anyone can knock in a peer's name, and the peer
// would charge this process for the pings.
func (p *pulse) takeKnock(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.knockedAt) < time.Second {
		return false
	}
	p.knockedAt = now
	return true
}

func (p *pulse) awaitsAnswer() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.pingedAt.IsZero()
}

func (p *pulse) record(sample time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.samples = append(p.samples[max(0, len(p.samples)+1-roundTripSamples):], max(sample, 1))
}

// roundTrip needs a sample, which every link has from its handshake.
func (p *pulse) roundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Min(p.samples)
}

// fitPath is for the sweep. To end a link that is only slow would add a handshake to the queue that it waits in.
func (l *link) fitPath() {
	// The kernel knows of a new queue sooner, and pings also see past a proxy.
	lag := max(lagOf(l.socket.raw), l.pulse.roundTrip())
	l.pulse.grace = int(2 * min(lag, longestLag) / sweepEvery)
}

// isCut is for the sweep. Loopback is never cut: its acknowledgements fail only on an overloaded machine,
// which new handshakes would swamp.
func (l *link) isCut() bool {
	if isLoopback(l.source) {
		return false
	}
	limitResendGap(l.socket.raw, &l.pulse.resendGap)
	if l.pulse.cut++; !isUnacknowledged(l.socket.raw, l.mesh.timing.sweep/2) {
		l.pulse.cut = 0
	}
	return l.pulse.cut > cutSweeps+l.pulse.grace
}

// excuse spares a peer the ping that follows an unanswered message, if its machine has that and the process is known to run.
// Most votes get no answer, so among many validators those pings would outnumber all other messages.
func (l *link) excuse() {
	m := l.mesh
	if !l.pulse.expects.Load() || m.config.IsAtWork == nil {
		return
	}
	for _, key := range l.keys {
		m.mu.Lock()
		isOnlyHolder := len(m.roster.byKey[key]) == 1
		m.mu.Unlock()
		// It must have been at work for a sweep after the message, or it may have frozen just then.
		if isOnlyHolder && l.pulse.unanswered > 0 && m.config.IsAtWork(key) && !isStalled(l.socket.raw) {
			l.pulse.expects.Store(false)
			l.pulse.unanswered = 0
		}
	}
}

// sweepAll is the one timer that a mesh with all its links up has.
func (m *Mesh) sweepAll() {
	var links []*link
	for m.ctx.Err() == nil {
		pause(m.ctx, m.timing.sweep, nil)
		m.mu.Lock()
		m.roster.forgive(time.Now())
		links = slices.AppendSeq(links[:0], maps.Values(m.roster.links))
		m.mu.Unlock()
		for _, l := range links {
			if l.fitPath(); len(links) > fewLinks {
				l.excuse()
			}
			if ping, dead := l.pulse.sweep(len(links)); dead || l.isCut() {
				l.end(errSilent)
			} else if ping || l.needsReading() {
				l.ping()
			}
		}
		clear(links)
	}
}
