package flow

import (
	"time"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

// This file says when a node times its uplink, and what follows from the result.

const (
	// calmPeriods is the longest between two trials on a ledger that carries load.
	calmPeriods = 32
	// mostDoublings bounds the wait for a trial's answers, which doubles each time that it runs out.
	mostDoublings = 5
)

// Time takes the letters of a part or shard that are about to leave, if any, and returns them with any probes.
func (w *Window) Time(burst []outbox.Letter) []outbox.Letter {
	now := w.Uptime()
	if len(burst) == 0 && !w.needsBareTrial(now) {
		return nil
	}
	// The least round trips were then measured in that queue, and would hide what padding adds to it. Where many validators share
	// the link, all would widen theirs to the full, and keep it full for half a minute.
	w.uplink.isCrowded = w.uplink.proven == 0 && w.Pace.WasQueued()
	w.timedUsual = min(w.timedUsual, w.Pace.Usual())
	if burst = w.uplink.send(burst, now-w.uplink.sentAt >= w.trialGap(len(burst) > 0), now); w.uplink.sentAt == now {
		w.timedBytes, w.timedUsual = max(w.bytes, w.lastBytes), w.Pace.Usual()
	}
	return burst
}

// needsBareTrial holds until a validator has timed its link, since it would offer and accept what that cannot carry. A large
// one is seldom a helper, so it also settles a doubt in this way. The seats take turns, so that their padding does not meet.
func (w *Window) needsBareTrial(now time.Duration) bool {
	const turns = 4
	u, self := &w.uplink, w.Peers.Self()
	return self >= 0 && !w.Pace.IsQueued() && (u.isWidening || int(now/w.Pace.Period())%turns == self%turns) &&
		(u.proven == 0 || u.isInDoubt && w.lastBytes >= leastBlockBytes && w.Peers.IsLarge(self))
}

// trialGap is how long after one trial the next is worth its messages.
func (w *Window) trialGap(hasShards bool) time.Duration {
	u, period, bytes := &w.uplink, w.Pace.Period(), max(w.bytes, w.lastBytes)
	nearsLimit := bytes > w.bytesAt(linkOffer(u.limit))/2
	outgrowsProof := bytes > 2*w.timedBytes && bytes > w.bytesAt(linkOffer(u.proven))/4 || hasShards && bytes > w.carriableBytes()/2
	switch {
	case u.isAwaited():
		// Another would only queue behind it. But faulty peers may be keeping their answers, so the wait has an end.
		return calmPeriods * period << min(u.overdue, mostDoublings)
	case len(u.probes) > 0:
		return offerLasts * period
	case u.isWidening:
		return 0
	case u.proven == 0, u.isInDoubt, outgrowsProof, nearsLimit && u.isRising:
		return period * 3 / 4
	case bytes < leastBlockBytes/2:
		return pace.Never
	case nearsLimit, w.Pace.Usual() > w.timedUsual*5/4+jitter:
		return offerLasts * period
	default:
		return calmPeriods * period
	}
}

// ProvenBytes is the most that this leader sends of a block just now. Links may have slowed since they were last full, and
// a block that they cannot carry stops the ledger. So one that outgrows those before it waits for a trial of its first parts.
func (w *Window) ProvenBytes(now time.Duration) int {
	if u := &w.uplink; u.provenAt > 0 && now-u.provenAt <= 2*w.Pace.Period() {
		return max(w.carriableBytes(), w.bytesAt(linkOffer(u.proven)))
	}
	return w.carriableBytes()
}

// OnProbed takes a peer's answer to a probe.
func (w *Window) OnProbed(p *peerset.Peer, number uint32) {
	if w.uplink.onAnswer(p, number, w.Uptime()); w.uplink.conclude(w.Uptime()) {
		w.offered, w.most, w.stale = min(w.offered, linkOffer(w.uplink.limit)), min(w.most, linkOffer(w.uplink.limit)), true
	}
}

// linkShare is how much of its uplink a node offers. A block's shards are a third larger than it is, and can leave
// only between the parent's end and the due time.
const linkShare = 0.44

func linkOffer(rate float64) Rate { return Rate(min(max(rate*linkShare, noRoom+1), mostOffer)) }

// Sending is how long so many bytes take to leave this node, as far as its uplink is known to have a limit.
func (w *Window) Sending(bytes int) time.Duration {
	return min(time.Duration(float64(bytes)/w.uplink.limit*float64(time.Second)), w.Pace.Period())
}
