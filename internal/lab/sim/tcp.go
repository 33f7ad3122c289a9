package sim

import (
	"math"
	"time"

	"harbor/internal/p2p/peer"
)

// This file is what TCP makes of an exam's cuts, losses and thin links. The cuts of a storm are the mesh's,
// and are less like a real network's: they stop one direction and leave the other whole.

const (
	// leastResend is what Linux adds to the round trip before it sends a packet again.
	leastResend = 200 * time.Millisecond
	// window is how much a link sends before it needs an acknowledgement.
	window      = 20 * packetBytes
	packetBytes = 1448
	// redialGap is the longest between two tries of a dial that gets no answer.
	redialGap = time.Second
)

// A stall is a link's sending side from the first byte that was not acknowledged.
type stall struct {
	// Until openUntil, the room that is left in the window still goes out.
	openUntil time.Duration
	room      int
	// sentAt is when bytes last went out before the node first looked, which isSeen says that it has.
	sentAt time.Duration
	isSeen bool
	// waiting are the rest, with so many bytes.
	waiting []func()
	bytes   int
}

// drops reports whether an exam stops every packet from one node to another.
func (w *world) drops(from, to *node) bool {
	return w.weather != nil && w.weather.dropped[from.validator.index][to.validator.index]
}

// isSevered reports whether data from one node to another goes unacknowledged, because it is lost or its acknowledgements are.
func (w *world) isSevered(from, to *node) bool { return w.losesData(from, to) || w.drops(to, from) }

func (w *world) losesData(from, to *node) bool {
	return w.drops(from, to) || w.weather != nil && w.weather.muted[from.validator.index][to.validator.index]
}

// stalls reports whether a message must wait for its link to recover. If so, retry is called then.
func (e *end) stalls(bytes int, retry func()) bool {
	from, to, w := e.owner.node, e.far.owner.node, e.owner.world
	if e.stall == nil {
		if !w.isSevered(from, to) {
			return false
		}
		wait := leastResend + 2*oneWay(from, to)
		e.stall = &stall{openUntil: w.now + wait, room: window}
		e.resendAfter(wait, w.linkDeadline())
	}
	s := e.stall
	if s.room -= bytes; s.room >= 0 && !s.isSeen || s.sentAt == 0 {
		s.sentAt = w.now
	}
	if s.room >= 0 && len(s.waiting) == 0 && w.now < s.openUntil && !w.losesData(from, to) {
		return false
	}
	s.waiting, s.bytes = append(s.waiting, retry), s.bytes+bytes
	return true
}

// IsStalled implements peerset.Network. Like a kernel, it knows of an exam's cut only once it has sent something across.
func (p *process) IsStalled(id peer.ID) bool {
	e, w := p.endTo(id), p.world
	if e == nil {
		return true
	}
	far := e.far.owner.node
	if s := e.stall; s != nil {
		s.isSeen = true
		return w.now >= min(s.openUntil, s.sentAt+2*oneWay(p.node, far)+peer.AckDelay)
	}
	return w.mesh.isCut(p.node, far) || w.mesh.isCut(far, p.node)
}

// IsArriving implements peerset.Network. Only on a thin link does a message take a while to come in.
func (p *process) IsArriving(id peer.ID) bool {
	e := p.endTo(id)
	return e != nil && e.unreceived > 0
}

// resendAfter tries a stalled link at gaps that double, so a link may stay silent long after its cut has ended.
func (e *end) resendAfter(wait, givesUpAt time.Duration) {
	w := e.owner.world
	w.after(min(wait, givesUpAt-w.now), func() {
		switch {
		case e.closed:
		case w.now >= givesUpAt:
			e.close()
		case w.isSevered(e.owner.node, e.far.owner.node):
			e.resendAfter(2*wait, givesUpAt)
		default:
			waiting := e.stall.waiting
			e.stall = nil
			for _, retry := range waiting {
				retry()
			}
		}
	})
}

// hearClose closes an end whose far one has closed, once word of that can come. Across a cut, an end that
// sends nothing stays open.
func (e *end) hearClose() {
	if w := e.owner.world; !e.closed && w.losesData(e.far.owner.node, e.owner.node) {
		w.after(meshPeriod, e.hearClose)
		return
	}
	e.close()
}

// connects reports whether a dial gets an answer now. After a try that got none, the next takes a while.
func (p *process) connects(other *node) bool {
	w := p.world
	if w.now < p.redialAt[other] {
		return false
	}
	if w.isSevered(p.node, other) || w.isSevered(other, p.node) {
		p.redialAt[other] = w.now + redialGap/2 + w.upTo(redialGap/2)
		return false
	}
	return true
}

// repair returns how long a message waits for its lost packets, if it loses any.
func (e *end) repair(bytes int) time.Duration {
	from, to, w := e.owner.node, e.far.owner.node, e.owner.world
	if w.weather == nil {
		return 0
	}
	loss := max(w.weather.of(from).loss, w.weather.of(to).loss)
	if loss == 0 || w.chance(math.Pow(1-loss, float64(1+bytes/packetBytes))) {
		return 0
	}
	// Later packets show a gap within a round trip. A lone one is sent again after two.
	if bytes > 3*packetBytes {
		return 2 * oneWay(from, to)
	}
	return 4 * oneWay(from, to)
}

// squeeze takes a message that has come for this end through its machine's link, if that is thin.
func (e *end) squeeze(raw []byte) {
	p := e.owner
	if w := p.world; w.weather == nil || w.weather.of(p.node).mbit == 0 && e.unreceived == 0 {
		e.arrive(raw)
		return
	}
	e.unreceived += len(raw)
	e.inbox.add(step{p.validator.machine.downlink, p.world.plan.costs.onUplink(len(raw)), func() {
		e.unreceived -= len(raw)
		e.arrive(raw)
	}})
}
