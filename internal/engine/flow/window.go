// Package flow decides how much a block takes. There is one rule: a block holds what a quorum has said
// that it can finish on time.
//
// Each validator offers the least that four things allow: its share of the cores (cores.go), the time that its
// jobs take (gauge.go), its links (uplink.go) and its disk (disk.go). The offer goes to the next leader with the commit, as a window
// does in TCP, and again if it grows while that leader streams. Entry nodes share the window out (allowance.go).
package flow

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

// A Rate is bytes of transactions a second.
type Rate = uint32

const (
	// firstSpeed, for about 9,000 payments a second, stands until a block has kept the node busy.
	firstSpeed = 1280 << 10
	// leastBlockBytes lets the largest transaction through whatever is offered, beside one of a backlog.
	leastBlockBytes = 2 * chain.MaxTxBytes
	// busyShare is how much of its cores a ledger fills for good. Waits for a core grow steeply beyond it.
	busyShare = 0.88
	// leastShare is the part of its time that a ledger's jobs may take, whatever else its node does. Against other programs it is up to three times that.
	leastShare = 1.0 / 8
	// mostWorking is the part of a period that checking or running a block may take. The rest is a slower validator's slack.
	mostWorking = 0.8
	// noRoom is the offer of a node whose disk is full. One of 0 would be none at all.
	noRoom    = 1
	mostOffer = 1 << 30
	// offerLasts is in periods. A leader hears from every validator within one.
	offerLasts = 4
)

// A Window is one node's offer, and its view of the others'.
type Window struct {
	Gauge
	Peers *peerset.Set
	Pace  *pace.Pace
	// Machine takes how many cores the ledger uses. ProcessorTime is what its whole process has used.
	Machine       func(used float64) Machine
	ProcessorTime func() time.Duration
	// FreeBytes returns the room that is left on the node's disk, or 0 if that is not known.
	FreeBytes func() int64

	price  price
	uplink uplink
	disk   disk
	share  share
	// granted is the ledger's share of the cores, and steady the bytes a second that this sustains.
	granted, steady float64
	// unused is the bytes that blocks have lately left of that, up to one block's.
	unused float64
	// most is the rate that one block may have, whatever the shares.
	most Rate
	// mostTerm names what set that, and offeredTerm what set the offer.
	mostTerm, offeredTerm string
	// offered is this node's newest offer.
	offered Rate
	// mostOffered is the largest offer that a leader may still go by.
	mostOffered Rate
	// lastBytes is the size of the newest block, and carried that of the largest, which fades.
	lastBytes, carried int
	// timedBytes and timedUsual are the size and pace of blocks at the last trial of the uplink.
	timedBytes int
	timedUsual time.Duration
	// concluded means that the offer for the next height has been made.
	concluded bool
	// agreed is what a quorum offers, unless that is stale.
	agreed Rate
	stale  bool
}

// Start readies a window whose exported fields are set.
func (w *Window) Start() {
	w.uplink = uplink{peers: w.Peers, uptime: w.Uptime, limit: mostOffer}
	w.perCore = speed{current: firstSpeed, proven: firstSpeed}
	w.peak, w.offered, w.mostOffered, w.most, w.granted, w.stale = w.perCore, firstSpeed, firstSpeed, firstSpeed, 1, true
}

// OnFinal takes a final block, and returns what the node may take from its clients and send until the next.
func (w *Window) OnFinal(last Outcome) Allowance {
	// A block that came whole had no parts to count.
	if missed := last.Bytes - w.bytes; missed > 0 {
		w.price.bytes += float64(missed)
	}
	w.disk.take(w.FreeBytes(), last.Bytes, w.Uptime())
	w.OfferAfterBlock()
	if last.WasSkipped {
		w.unused = w.steady * w.Pace.Period().Seconds()
	}
	w.restart()
	w.concluded, w.lastBytes, w.mostOffered = false, last.Bytes, max(w.offered, w.mostOffered/8*7)
	w.carried = max(last.Bytes, w.carried*3/4)
	return w.allow(last)
}

// OfferAfterBlock returns the offer for the next height, once this one's block has been worked through.
func (w *Window) OfferAfterBlock() Rate {
	if !w.concluded {
		w.concluded = true
		w.uplink.conclude(w.Uptime())
		w.sample(w.Pace.Period())
		w.price.take(w.bytes, w.ProcessorTime())
		steady := w.steady * w.Pace.Period().Seconds()
		w.unused = min(max(w.unused+steady-float64(w.bytes), 0), steady)
		w.offer(w.bytes, w.Pace.Period())
	}
	return w.offered
}

// Offered returns the newest offer.
func (w *Window) Offered() Rate { return w.offered }

// offer returns what this node can take, given that so many bytes have just come in a span of time.
func (w *Window) offer(bytes int, span time.Duration) Rate {
	period, perCore := w.Pace.Period(), w.price.perCore(w.perCore.current)
	used := float64(bytes+fixedBytes) / span.Seconds() / perCore
	machine := w.Machine(used)
	share, all := machine.Grant(used)
	// Other programs, or this node's readers, may leave nothing idle. Blocks still get some time then, and their jobs show how much.
	least := w.perCore.current * leastShare * (1 + 2*machine.Foreign/machine.Cores) * min(machine.Cores*share/all, 1)
	// A large ledger's price falls as its blocks grow, and rises with each refusal. So by the price alone a queue would never drain.
	least = max(least, w.perCore.current*min(share/2, 2*(share-1)))
	w.granted, w.steady = share, max(perCore*share*busyShare-fixedBytes/period.Seconds(), least)
	// While a block waits for its leader and its votes, a ledger cannot use a machine that it has to itself.
	unhindered := min(max(1.25-w.Pace.Usual().Seconds()/period.Seconds(), 0.5), 1)
	byCores := min(max(perCore*all, 2*least), w.peak.current*mostWorking) * unhindered
	w.most = Rate(max(min(byCores, float64(linkOffer(w.uplink.limit)), float64(w.disk.blockBytes())/period.Seconds()), noRoom+1))
	if w.disk.blockBytes() < leastBlockBytes/2 {
		w.most = noRoom
	}
	w.offered, w.stale = Rate(min(w.steady+w.unused/period.Seconds(), float64(w.most))), true
	w.mostOffered = max(w.mostOffered, w.offered)
	w.nameTerms(byCores, w.peak.current*mostWorking*unhindered)
	return w.offered
}

// BacklogBytes is how far a backlog may fill a block with some window. When a region returns every ledger has one, so it
// keeps to what the ledger can sustain. It leaves a quarter of that too, or fresh transactions would be late.
func (w *Window) BacklogBytes(window int) int {
	return max(min(window, w.bytesAt(Rate(min(w.steady, mostOffer))))*3/4, min(window, leastBlockBytes))
}

// Raise returns a larger offer if the block that is streaming, due at an uptime, has both earned and
// needs one. Otherwise it returns 0.
func (w *Window) Raise(due, now time.Duration) Rate {
	period, before := w.Pace.Period(), w.offered
	span := min(max(now-(due-period), period/4), period)
	if float64(w.bytes) < float64(before)*span.Seconds()/3 {
		return 0
	}
	if w.offer(w.bytes, span) < before+before/4 {
		w.offered = before
		return 0
	}
	return w.offered
}

// Hear takes a validator's offer.
func (w *Window) Hear(p *peerset.Peer, offer Rate, now time.Duration) {
	p.Offer, p.OfferedAt, w.stale = offer, now, true
}

// BlockBytes is how much a block of this leader may hold, after so many at its height that were too slow.
// A validator that has made no offer counts as being like this one.
//
// It is what a quorum has offered: to wait for more would give a minority a veto, and
// fewer could not finish the block. Each of the first two failures may halve it, in case its size was the cause.
func (w *Window) BlockBytes(failed int, now time.Duration) int {
	if w.stale {
		w.agreed, w.stale = w.quorumOffer(now), false
	}
	if w.agreed == noRoom {
		return 0
	}
	bytes := w.bytesAt(w.agreed)
	if failed > 0 {
		bytes = w.AtOnce(bytes) >> min(failed-1, 1)
	}
	return max(bytes, leastBlockBytes)
}

// overloadAt is how many full blocks show that the load does not fit.
const overloadAt = 2

// IsOverloaded reports whether the load does not fit blocks.
func (w *Window) IsOverloaded() bool { return w.share.excess >= overloadAt }

// AtOnce is how much of a window a leader may take that starts late, or follows a failed round.
//
// While the load fits, a queue is worth a late block, since half blocks would never drain it. In an overload there is always a
// queue, and a half block restores the pace. So it does on a slow link.
//
// A minority can feign an overload, which leaves that half. Or it can lose its own turn, which buys a few blocks of a size that a quorum has offered.
func (w *Window) AtOnce(window int) int {
	if w.IsOverloaded() {
		return window / 2
	}
	return max(window-int(time.Duration(window)*2*w.Sending(window)/w.Pace.Period()), window/2)
}

// CheckedBytes is how much of another's block this node checks before a quorum has vouched for it: twice what
// its own recent offers allow. Those whose offers made an honest leader's window check all of that block. The
// bound doubles after each block at its height that failed, since a minority can offer much and then not vote.
func (w *Window) CheckedBytes(failed int) int {
	return 2 * w.bytesAt(max(w.mostOffered, firstSpeed)) << min(failed, 8)
}

// OwnBytes is how much a block might hold if every validator were like this one.
func (w *Window) OwnBytes() int { return w.bytesAt(w.offered) }

func (w *Window) bytesAt(offer Rate) int {
	bytes := float64(offer) * w.Pace.Period().Seconds()
	return min(max(int(bytes), leastBlockBytes), chain.MaxBlockTxBytes)
}

// Span is the time that a door allows for each block. It grows once blocks take longer than a period, but their size must not:
// larger blocks are later still, until their rounds fail.
func (w *Window) Span() time.Duration {
	period := w.Pace.Period()
	return min(period+2*max(w.Pace.Usual()-period, 0), 3*period)
}

func (w *Window) quorumOffer(now time.Duration) Rate {
	type share struct {
		offer Rate
		power uint64
	}
	set := w.Peers.Members()
	shares := make([]share, set.Len())
	for seat, member := range set.Members() {
		shares[seat] = share{w.offered, member.Power}
		for _, p := range w.Peers.Offerers(seat) {
			if p.Offer > 0 && now-p.OfferedAt <= offerLasts*w.Pace.Period() {
				shares[seat].offer = p.Offer
			}
		}
	}
	slices.SortFunc(shares, func(a, b share) int { return cmp.Compare(b.offer, a.offer) })
	var power uint64
	for _, s := range shares {
		if power += s.power; set.IsQuorum(power) {
			// The leader runs the block too, and no quorum can do without it.
			return min(s.offer, w.most)
		}
	}
	return 0
}

// Work is how long a block will keep this node busy, if it has at least so many bytes.
func (w *Window) Work(bytes int) time.Duration {
	return time.Duration(float64(max(bytes, w.lastBytes)) / w.perCore.current * float64(time.Second))
}

// HasSecondCore reports whether the ledger may do other work beside running a block.
func (w *Window) HasSecondCore() bool { return w.granted >= 2 }

// Spare is the part of one core that a node may spend on serving those who are behind.
func (w *Window) Spare() float64 {
	const least, most = 0.02, 0.25
	return min(max(w.granted/2, least), most)
}
