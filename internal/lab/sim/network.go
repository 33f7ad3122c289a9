package sim

import (
	"hash/crc32"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

const (
	// meshPeriod is how often processes dial whom they lack, and links that were cut are looked at.
	meshPeriod = 250 * time.Millisecond
	// linkPatience is the longest that a link survives in silence.
	linkPatience = 6 * time.Second
	// perByte gives each node an uplink of 500 Mbit/s.
	perByte = 16 * time.Nanosecond
)

// The mesh is what is wrong with the network just now.
type mesh struct {
	// A cut stops traffic from one node to another. As under TCP, it waits until the cut or the link ends.
	cuts rules[func(from, to *node) bool]
	// A sieve loses messages without a trace, which is more than a real link does.
	sieves rules[func(from, to *node, m *wire.Message) bool]
	// A detour returns the extra delay of each copy of a message. Those with any may be overtaken.
	detours rules[func(from, to *node) []time.Duration]

	// A broadcast sends the same bytes many times, and they are decoded once.
	lastRaw     []byte
	lastMessage *wire.Message
}

// rules are those in force, in the order in which they came.
type rules[T any] []*T

func (r *rules[T]) add(rule T) (remove func()) {
	*r = append(*r, &rule)
	return func() { *r = slices.DeleteFunc(slices.Clone(*r), func(other *T) bool { return other == &rule }) }
}

func (m *mesh) isCut(from, to *node) bool {
	return slices.ContainsFunc(m.cuts, func(cut *func(from, to *node) bool) bool { return (*cut)(from, to) })
}

// An end is one side of a link. A new link has new ends, so nothing of an old one can arrive on it.
type end struct {
	owner    *process
	far      *end
	closed   bool
	linkedAt time.Duration
	// busyUntil keeps the messages that leave this end in order, within each lane.
	busyUntil [2]time.Duration
	// held is what has come for this end during a cut, and givesUpAt when that cut ends the link.
	held      [][]byte
	givesUpAt time.Duration
	// unread has arrived and waits for the loop, which takes its links in turn.
	unread [][]byte
	// pausedUntil is when the engine will read from this end again.
	pausedUntil time.Duration
	// outbox is what waits for the validator's uplink in a run with costs, and unsent its bytes.
	outbox [2]line
	unsent int
	// inbox is what waits for a thin link into this end's machine, and unreceived its bytes.
	inbox      line
	unreceived int
	// stall is nil while what this end sends is acknowledged.
	stall *stall
}

const (
	urgentLane = iota
	bulkLane
)

func (p *process) endTo(id peer.ID) *end {
	for _, e := range p.ends {
		if e.far.owner.id == id {
			return e
		}
	}
	return nil
}

func (n *node) publicKeys() (keys []chain.PublicKey) {
	if n.validator != nil {
		for _, key := range n.validator.keys {
			keys = append(keys, key.Public())
		}
	}
	return keys
}

// dial links to each target that no link serves yet, if it is there to answer.
func (p *process) dial() {
	mesh := &p.world.mesh
	for _, target := range p.targets {
		for _, other := range p.ledger.nodes {
			// A link to a process that has died serves its target until it is found out.
			if other.address == target.Address && other != p.node && p.process == p && p.isAwake() && other.isAwake() && !other.process.standsBy() &&
				!slices.ContainsFunc(p.ends, func(e *end) bool { return e.far.owner.address == target.Address && !e.far.owner.standsBy() }) &&
				other.process.endTo(p.id) == nil && !mesh.isCut(p.node, other) && !mesh.isCut(other, p.node) && p.connects(other) {
				link(p, other.process)
			}
		}
	}
}

func link(a, b *process) {
	here, there := &end{owner: a, linkedAt: a.world.now}, &end{owner: b, linkedAt: a.world.now}
	here.far, there.far = there, here
	a.ends, b.ends = append(a.ends, here), append(b.ends, there)
	a.call(func() { a.onLinked(b) })
	b.call(func() { b.onLinked(a) })
}

// close ends the link at this end. The far end learns of it later.
func (e *end) close() {
	if e.closed {
		return
	}
	p, w := e.owner, e.owner.world
	e.closed, e.held = true, nil
	w.after(w.upTo(2*w.plan.latency), e.far.hearClose)
	w.after(0, func() {
		p.call(func() {
			p.ends = slices.DeleteFunc(slices.Clone(p.ends), func(other *end) bool { return other == e })
			p.engine.Unlinked(e.far.owner.id)
		})
	})
}

func (w *world) tendLinks() {
	for _, n := range w.nodes {
		if p := n.process; p != nil {
			for _, e := range p.ends {
				e.tend()
			}
			if len(p.ends) < len(n.ledger.nodes)-1 {
				p.dial()
			}
		}
	}
}

func (e *end) tend() {
	switch w := e.owner.world; {
	case !w.mesh.isCut(e.far.owner.node, e.owner.node) && !e.far.owner.isFrozen():
		held := e.held
		e.held, e.givesUpAt = nil, 0
		for _, raw := range held {
			e.arrive(raw)
		}
	case e.givesUpAt == 0:
		e.givesUpAt = w.linkDeadline()
	case w.now >= e.givesUpAt:
		e.close()
	}
}

// linkDeadline returns when a link that falls silent now is given up.
func (w *world) linkDeadline() time.Duration {
	return w.now + w.plan.linkTimeout.least + w.upTo(w.plan.linkTimeout.most-w.plan.linkTimeout.least)
}

// Send implements peerset.Network.
func (p *process) Send(id peer.ID, raw []byte) { p.emit(id, raw, urgentLane) }

// SendBulk implements peerset.Network.
func (p *process) SendBulk(id peer.ID, raw []byte) { p.emit(id, raw, bulkLane) }

// emit shows a message to the checkers, and then to the validator's cheat if it has one.
func (p *process) emit(id peer.ID, raw []byte, lane int) {
	mesh := &p.world.mesh
	if len(raw) != len(mesh.lastRaw) || &raw[0] != &mesh.lastRaw[0] {
		mesh.lastRaw, mesh.lastMessage = raw, must(wire.Decode(raw))
		p.watch(mesh.lastMessage)
	}
	e, m := p.endTo(id), mesh.lastMessage
	if e == nil {
		return
	}
	p.census.count(m, e.linkedAt, p.world.now)
	if (p.isHonest() || !p.validator.cheat(e, m)) && !e.loses(m) {
		e.carry(raw, lane)
	}
}

// post sends a message that no engine made.
func (e *end) post(m *wire.Message) {
	if !e.loses(m) {
		e.carry(wire.Encode(m), urgentLane)
	}
}

func (e *end) loses(m *wire.Message) bool {
	// Sieves see only the living. What is sent to a process that has ended still takes the uplink.
	if far := e.far.owner; far.process != far {
		return false
	}
	for _, sieve := range e.owner.world.mesh.sieves {
		if (*sieve)(e.owner.node, e.far.owner.node, m) {
			return true
		}
	}
	return false
}

func (e *end) carry(raw []byte, lane int) {
	if e.closed {
		return
	}
	from, w := e.owner.node, e.owner.world
	w.fingerprint = w.fingerprint*31 + uint64(w.now) + uint64(crc32.ChecksumIEEE(raw))
	var delay time.Duration
	if v := from.validator; v != nil && v.holdsBack != nil {
		delay = v.holdsBack(e.owner, lane)
	}
	if w.plan.costs != nil {
		e.transmit(raw, lane, func() { e.travel(raw, lane, delay) })
		return
	}
	if lane == bulkLane {
		from.uplinkFreeAt = max(from.uplinkFreeAt, w.now) + time.Duration(len(raw))*perByte
		delay += from.uplinkFreeAt - w.now
	}
	e.travel(raw, lane, delay)
}

// oneWay is the least time that a message takes.
func oneWay(from, to *node) time.Duration {
	return 50*time.Microsecond + from.distance + to.distance + from.world.plan.distances[from.region()][to.region()]/2
}

// travel takes a message that has left its machine to the far end.
func (e *end) travel(raw []byte, lane int, delay time.Duration) {
	from, to, w := e.owner.node, e.far.owner.node, e.owner.world
	if e.stalls(len(raw), func() { e.travel(raw, lane, 0) }) {
		return
	}
	delay += oneWay(from, to) + w.upTo(w.plan.latency/10) + e.repair(len(raw))
	arrive := func() { e.far.squeeze(raw) }
	for _, detour := range w.mesh.detours {
		if extras := (*detour)(from, to); extras != nil {
			for _, extra := range extras {
				w.after(delay+extra, arrive)
			}
			return
		}
	}
	e.busyUntil[lane] = max(e.busyUntil[lane], w.now+delay)
	w.after(e.busyUntil[lane]-w.now, arrive)
}

func (e *end) arrive(raw []byte) {
	p, sender := e.owner, e.far.owner
	switch {
	case e.closed:
	case len(e.held) > 0 || p.world.mesh.isCut(sender.node, p.node):
		e.held = append(e.held, raw)
	default:
		if e.unread = append(e.unread, raw); len(e.unread) == 1 {
			p.call(e.read)
		}
	}
}

func (e *end) read() {
	if e.closed {
		e.unread = nil
		return
	}
	if w := e.owner.world; w.now < e.pausedUntil {
		w.after(e.pausedUntil-w.now, func() { e.owner.call(e.read) })
		return
	}
	p, raw := e.owner, e.unread[0]
	if e.unread = e.unread[1:]; len(e.unread) > 0 {
		p.call(e.read)
	}
	p.chargeMessage(raw)
	p.chargeOffers(raw)
	// The engine keeps what it is given, so no two may share it.
	if err := p.engine.Receive(e.far.owner.id, slices.Clone(raw)); err != nil {
		e.drop(err.Error())
	}
}

// Pause implements peerset.Network.
func (p *process) Pause(id peer.ID, span time.Duration) {
	if e := p.endTo(id); e != nil {
		if e.pausedUntil = p.world.now + span; e.far.owner.isHonest() {
			p.world.reach("honest peer held back")
		} else {
			p.world.reach("cheating peer held back")
		}
	}
}

// Drop implements peerset.Network.
func (p *process) Drop(id peer.ID) {
	if e := p.endTo(id); e != nil {
		e.drop("an answer or a message that had waited was refused")
	}
}

func (e *end) drop(cause string) {
	w := e.owner.world
	if e.far.owner.isHonest() {
		w.violate(promiseNoDrop, "%v dropped %v: %s", e.owner, e.far.owner, cause)
	}
	w.reach("cheating peer dropped")
	e.close()
}

// Queued implements peerset.Network.
func (p *process) Queued(id peer.ID) (bytes int) {
	if e := p.endTo(id); e != nil {
		if bytes = e.unsent + e.far.unreceived; e.stall != nil {
			bytes += e.stall.bytes
		}
		for _, raw := range e.far.held {
			bytes += len(raw)
		}
	}
	return bytes
}

// Want implements peerset.Network.
func (p *process) Want(targets []peer.Target) { p.targets = targets }

// Know implements peerset.Network. No simulated link is ever crowded out.
func (*process) Know([]chain.PublicKey) {}

// ClockGap implements peerset.Network. In an exam it is as late as the pings that carry it.
func (p *process) ClockGap(id peer.ID) (peer.ClockGap, bool) {
	e := p.endTo(id)
	const firstReading, laterReadings = 2 * time.Second, 4 * time.Second
	w := p.world
	if e == nil || p.ignoresOtherClocks || w.weather != nil && w.now < e.linkedAt+firstReading {
		return peer.ClockGap{}, false
	}
	far, step := e.far.owner.node, e.far.owner.step
	if w.weather != nil && w.now < far.steppedAt+laterReadings {
		step = far.stepBefore
	}
	return peer.ClockGap{Ahead: far.skew + step - p.skew - p.step, Error: oneWay(p.node, far)}, true
}

// RoundTrip implements peerset.Network.
func (p *process) RoundTrip(id peer.ID) time.Duration {
	if e := p.endTo(id); e != nil {
		return 2 * oneWay(p.node, e.far.owner.node)
	}
	return 0
}
