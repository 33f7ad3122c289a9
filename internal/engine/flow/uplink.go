package flow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// An uplink measures how fast a node can send, by how long its own shards queue.
//
// A leader or helper sends its shards in one burst. Now and then it sends a few peers a Probe right behind them.
// Whatever an answer takes beyond the link's least round trip was spent in a queue, so the burst's bytes over that
// delay are the rate. Calm blocks are thus enough to tell what an overload may have.
type uplink struct {
	peers  *peerset.Set
	uptime func() time.Duration

	// limit is in bytes a second, and is mostOffer until a burst has queued. The node has been seen to reach proven.
	limit, proven float64
	// provenAt is when the last trial that has ended began.
	provenAt time.Duration
	// rates are those of the last trials that queued, the newest first.
	rates [6]float64
	// isInDoubt means that the last trial fell far short of the one before, and isRising that it went well beyond.
	isInDoubt, isRising bool
	// queued is the bytes that should still have waited at queuedAt, had they left at the limit.
	queued   float64
	queuedAt time.Duration

	// number is that of the newest trial, whose probes left at sentAt, behind so many bytes.
	number uint32
	sentAt time.Duration
	behind float64
	probes []probe
	// handing is how long the node took to hand them to its links. That is a wait for a core, which the Gauge sees.
	handing time.Duration
	// overdue counts the trials in a row that were given up.
	overdue int
	// padding is for each probe of a trial that follows no shards. All linked validators share the sum equally.
	// isBare means that the newest trial is such a one, and isWidening that the last was too short to go by.
	padding            int
	isBare, isWidening bool
	// isCrowded means that the link was full before it was ever timed, so that padding must not widen.
	isCrowded bool
}

// A probe is one peer's part in a trial. Its weight is 1, or the peer's share of the draws if that is more.
type probe struct {
	peer     *peerset.Peer
	weight   float64
	trip     time.Duration
	delay    time.Duration
	answered bool
	padding  int
}

const (
	// A trial draws so many validators by power, and goes by the delay that the quickest few keep within. A minority
	// gets about four of the draws, so it can neither lengthen that delay nor hide it.
	draws, quickest = 12, 5
	// Padding starts small, and grows by paddingGrowth if it should then still leave within longestPadding. So it is soon
	// gone from a thin link too, which every ledger of a restarted validator times at once, as do all validators that share it.
	leastPadding, mostPadding, paddingGrowth = 1536, 24 << 10, 4
	longestPadding                           = pace.LongestTrip
	// A delay within jitter may be no queue at all, and so sets no limit.
	jitter = 2 * peer.Nearby
)

// send takes a burst that is about to leave. If tries is set, it adds the probes of a new trial.
func (u *uplink) send(burst []outbox.Letter, tries bool, now time.Duration) []outbox.Letter {
	each, copies := 0, 0
	for _, letter := range burst {
		each, copies = letter.Message.BlockBytes(), copies+len(letter.To)
	}
	u.queued, u.queuedAt = max(u.queued-u.limit*(now-u.queuedAt).Seconds(), 0)+float64(each*copies), now
	// A limit that is too low keeps bursts small, so those must do to correct it.
	if !tries || len(burst) > 0 && float64(each*copies) < min(leastBlockBytes/2, u.limit/16) {
		return burst
	}
	if u.isAwaited() {
		u.overdue, u.padding = u.overdue+1, leastPadding
	}
	u.number, u.sentAt, u.behind, u.isBare = u.number+1, now, u.queued, len(burst) == 0
	if u.isBare {
		u.padding = max(u.padding, leastPadding)
		each = u.padding
	}
	if others := u.draw(); u.isBare && len(others) > 0 {
		// On a few idle connections TCP would hold so much back for up to a round trip, which would pass for a slow link.
		each = u.padding * len(u.probes) / (len(u.probes) + len(others))
		filler := &wire.Probe{Number: u.number, Padding: make([]byte, each)}
		burst = append(burst, outbox.Block.Letter(others, &wire.Message{Probe: filler}).Beside())
		u.behind += float64(each * len(others))
	}
	// A peer that was served first would answer before the rest of the burst had left.
	for i := range burst {
		burst[i].To = slices.SortedStableFunc(slices.Values(burst[i].To), func(a, b peer.ID) int { return u.placeOf(a) - u.placeOf(b) })
	}
	for i, drawn := range u.probes {
		m := &wire.Probe{Number: u.number}
		// A link that shares its rate fairly would let a lone probe pass the burst.
		if !slices.ContainsFunc(burst, func(l outbox.Letter) bool { return slices.Contains(l.To, drawn.peer.ID) }) {
			m.Padding = make([]byte, min(each, wire.MaxPadding))
			u.probes[i].padding = len(m.Padding)
		}
		letter := outbox.Block.Letter(peerset.To(drawn.peer), &wire.Message{Probe: m}).Beside()
		letter.Sent = func() { u.handing = u.uptime() - now }
		burst = append(burst, letter)
	}
	return burst
}

// placeOf returns the index of a peer's probe, or −1.
func (u *uplink) placeOf(id peer.ID) int {
	return slices.IndexFunc(u.probes, func(each probe) bool { return each.peer.ID == id })
}

// draw lays the linked validators side by side, each as long as its power, and takes those at equal steps. It returns the others.
func (u *uplink) draw() (others []peer.ID) {
	members, linked := u.peers.Members().Members(), 0.0
	seats := slices.DeleteFunc(slices.Clone(u.peers.ByPower()), func(seat int) bool { return seat == u.peers.Self() || len(u.peers.At(seat)) == 0 })
	for _, seat := range seats {
		linked += float64(members[seat].Power)
	}
	_, point := math.Modf(float64(u.number) * math.Phi)
	u.probes = nil
	for _, seat := range seats {
		before, share := int(point), float64(members[seat].Power)/linked*draws
		p := u.peers.At(seat)[0]
		if point += share; int(point) > before {
			u.probes = append(u.probes, probe{peer: p, weight: max(share, 1), trip: u.peers.RoundTrip(p)})
		} else {
			others = append(others, p.ID)
		}
	}
	return others
}

// isAwaited reports whether a trial is open, and enough of its links are left for it to end.
func (u *uplink) isAwaited() bool {
	var weight float64
	for _, each := range u.probes {
		if each.answered || u.peers.IsMember(each.peer) {
			weight += each.weight
		}
	}
	return weight >= quickest
}

// onAnswer takes a peer's answer to a probe.
func (u *uplink) onAnswer(p *peerset.Peer, number uint32, now time.Duration) {
	for i := range u.probes {
		if each := &u.probes[i]; each.peer == p && number == u.number && !each.answered {
			each.delay, each.answered = now-u.sentAt-each.trip, true
		}
	}
}

// conclude ends the trial once no further answer could change it, and reports whether it has given a rate.
func (u *uplink) conclude(now time.Duration) bool {
	for i := range u.probes {
		if each := &u.probes[i]; !each.answered {
			each.delay = now - u.sentAt - each.trip
		}
	}
	slices.SortStableFunc(u.probes, func(a, b probe) int { return cmp.Compare(a.delay, b.delay) })
	count, passed := 0.0, u.behind
	for _, each := range u.probes {
		if !each.answered {
			break
		}
		// The padding of the other probes may still be in the queue.
		passed += float64(each.padding)
		if count += each.weight; count >= quickest {
			isFar := slices.ContainsFunc(u.probes, func(p probe) bool { return p.trip > pace.LongestTrip })
			u.probes, u.overdue = nil, 0
			if u.isWidening = u.isBare && !u.isCrowded && u.padding < mostPadding && each.delay < longestPadding/paddingGrowth+2*u.handing; u.isWidening {
				u.padding *= paddingGrowth
				return false
			}
			// Great distance passes for a crowd, and the least padding queues on hardly any link. Such a node counts on what it has seen.
			isCutShort := u.isBare && u.isCrowded && isFar
			u.provenAt = u.sentAt
			u.take(passed/max(each.delay, shortestBusy).Seconds(), isCutShort || each.delay > jitter+2*u.handing)
			return true
		}
	}
	return false
}

// take goes by the second best of the last trials, since a lost packet or a queue at the other end only ever makes one slower.
// Two in a row that fall far short mean that the link has changed. A burst that has not queued loosens the limit.
func (u *uplink) take(rate float64, hasQueued bool) {
	u.isInDoubt, u.isRising = hasQueued && rate < u.proven/2, rate > u.proven*5/4
	if !hasQueued {
		u.limit, u.proven = min(max(rate, u.limit)*5/4, mostOffer), max(rate, u.proven)
		return
	}
	lately := max(rate, u.proven)
	if lately < u.limit/3 {
		clear(u.rates[:])
	}
	copy(u.rates[1:], u.rates[:])
	u.rates[0] = rate
	sorted := u.rates
	slices.Sort(sorted[:])
	u.limit, u.proven = max(lately, sorted[len(sorted)-2]), rate
}
