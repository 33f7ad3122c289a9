// Package thinlink keeps a validator level over a link that can hardly carry the ledger.
//
// On such a link every block is late, and each copy that the validator asks for makes the next block later. So once asking
// has plainly not helped, it takes its link for thin. It then lets each block come by its parts, and asks for no copy.
//
// A validator that is too far behind to use those parts sends Spare, and its peers then send it none for a while. That affects
// only what the sender gets, so a faulty peer harms nobody else with it.
package thinlink

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

const (
	// Patience is how long a block that is on its way may take, and how long a Spare holds. It is more than any round trip that
	// a validator may have. A faulty leader can make a block seem on its way, but gains one such wait at most.
	Patience = pace.AnswerWait
	// thinTurns is for how long a node takes its link for thin.
	thinTurns = 128
	// worthAsking is the bytes that a link must bring for each member that is asked to spare it. Nodes also fall behind
	// on full machines, with idle links, and a message from each to all the rest then fills the machines further.
	worthAsking = 512
)

// A Link is what a node knows of its own connection.
type Link struct {
	*part.Env
	Rider *carry.Rider
	// IsArriving reports whether a message of a peer is partly here.
	IsArriving func(peer.ID) bool
	// IsFollower means that the node is sent no parts in any case.
	IsFollower bool

	// spareAt, unless 0, is when a node that is still far behind next asks to be sent no new parts.
	spareAt time.Duration
	// lagsSince is when it fell behind, or 0 if it has since begun a height on time.
	lagsSince time.Duration
	// received is the bytes that have come since spareAt was set, and ran the time that has since gone on running blocks.
	received uint64
	ran      time.Duration
	// runsSince, unless 0, is when the node was last seen to be running a final block.
	runsSince time.Duration
	// thinUntil is the turn until which it takes its link for thin.
	thinUntil uint64
	// late is the newest round whose parts were late while it did so.
	late chain.Position
	// gaveUpAt is when it last stopped waiting for a block's parts.
	gaveUpAt time.Duration
	// partsFrom is the height from which the node has neither dropped parts nor asked to be spared them.
	partsFrom uint64
	// sparedUntil is when its last request runs out, and isDropping means that it has since dropped parts all the same.
	sparedUntil time.Duration
	isDropping  bool
	busy        busy
}

// Count takes the size of a message that has come.
func (l *Link) Count(bytes int) { l.received += uint64(bytes) }

// OnSpare takes a peer's request to be sent no new parts.
func (l *Link) OnSpare(p *peerset.Peer) { p.SparedUntil = l.Uptime() + Patience }

// OnAskedInVain takes a block that is still missing long after several peers were asked for it. If its leader has kept
// it from everyone, the round is skipped, and Weigh undoes this.
func (l *Link) OnAskedInVain(h *height.Height) {
	if !l.HasDropped(h) && !l.Peers.IsPathBroken(h.Leader()) {
		l.thinUntil, l.late = h.Turn+thinTurns, h.Round.Position
	}
}

// HasDropped reports whether parts of the block of h came while the node was too far behind to hold them. That the block is
// missing then says nothing of the link.
func (l *Link) HasDropped(h *height.Height) bool { return h.Number < l.partsFrom }

// OnFetched takes a block that has come by its height. If that was quick, the link is not thin.
func (l *Link) OnFetched() {
	if now := l.Uptime(); l.gaveUpAt != 0 && now < l.gaveUpAt+Patience/4 {
		l.thinUntil, l.lagsSince = 0, now
	}
}

// IsThin reports whether the node takes its link for thin. It then asks for blocks only by height, within a budget of bytes.
// Quick blocks come too fast for that: the parts that a node holds for later heights would cover no wait.
func (l *Link) IsThin(h *height.Height) bool {
	return h.Turn < l.thinUntil && l.Pace.Gap() == 0 && !l.isCutOff(h)
}

// isCutOff reports whether no part of the round's block can be on its way. Such a node is late too, but would wait in vain.
func (l *Link) isCutOff(h *height.Height) bool {
	return !h.Leads() && len(l.Peers.At(h.Leader())) == 0 && len(l.Rider.Carriers()) == 0
}

// Weigh renews the node's belief in a thin link while blocks are late. It ends it on any sign against it:
// news of later blocks is on time, a round may have been lost for want of this node's vote, or the height does not end.
func (l *Link) Weigh(h *height.Height, alarm *pace.Alarm) {
	if l.noteLag(h); !l.IsThin(h) {
		return
	}
	wasSkipped := l.late.Height == h.Number && l.late.Round < h.Round.Round
	switch block := h.Round.Block; {
	case l.hasNoQueue(h, alarm.Now) || wasSkipped || alarm.Reached(h.Due+4*Patience):
		l.thinUntil, l.lagsSince = 0, alarm.Now
	case !h.Leads() && block.Proposal() != nil && !block.IsWhole() && alarm.Reached(h.RoundStart()+l.Pace.Retry()):
		l.thinUntil, l.late = h.Turn+thinTurns, h.Round.Position
	}
}

func beganOnTime(h *height.Height) bool { return h.EnteredAt.Since(h.Parent.Time).Std() < Patience/2 }

// hasNoQueue reports whether the last block and the news of later ones are on time, while nothing more comes of this one.
func (l *Link) hasNoQueue(h *height.Height, now time.Duration) bool {
	stream := h.Round.Block.Stream()
	return beganOnTime(h) && h.IsHistory() && h.Number >= l.partsFrom && h.NetworkHeight >= l.heightIn(h, 0) &&
		now > max(stream.GrewAt, stream.HeardAt, h.OpenedAt)+Patience/2
}

// noteLag takes the link for thin if a member stays late while the ledger goes on without it. A good link closes a short gap sooner.
func (l *Link) noteLag(h *height.Height) {
	switch {
	case beganOnTime(h) || h.Self < 0 || !slices.Contains(h.Parent.Absent, h.Member(h.Self).Name):
		l.lagsSince = 0
	case l.lagsSince == 0:
		l.lagsSince = h.OpenedAt
	case h.OpenedAt > l.lagsSince+2*Patience:
		l.lagsSince, l.thinUntil = 0, h.Turn+thinTurns
	}
}

// AwaitsParts reports whether a thin link may still be bringing the block. The news that it is decided may be in the same queue.
func (l *Link) AwaitsParts(h *height.Height, alarm *pace.Alarm) bool {
	if l.gaveUpAt = 0; !l.IsThin(h) || h.Number < l.partsFrom {
		return false
	}
	wait := min(2*Patience, l.Pace.Period()*peerset.EarlyHeights*3/4)
	if until := h.Due + h.Leeway + wait; alarm.Reached(until) {
		l.gaveUpAt = until
	}
	return l.gaveUpAt == 0
}

// Streaming returns the first block after that of h which a thin link should bring by its parts, or 0.
func (l *Link) Streaming(h *height.Height) uint64 {
	if !l.IsThin(h) {
		return 0
	}
	return max(l.partsFrom, h.Number+1)
}

// AwaitsLeader reports whether a thin link has lately brought word from the leader, so that no carrier is needed.
func (l *Link) AwaitsLeader(h *height.Height, alarm *pace.Alarm) bool {
	return l.IsBringing(h, alarm) || l.IsThin(h) && slices.ContainsFunc(l.Peers.At(h.Leader()), func(p *peerset.Peer) bool {
		return !alarm.Reached(p.HeardAt + Patience)
	})
}

// OnDropped takes the height of a member's message that was too far ahead to hold. A lie can only have the node fetch a block.
func (l *Link) OnDropped(h *height.Height, number uint64) {
	if number <= l.heightIn(h, Patience) {
		l.partsFrom, l.isDropping = max(l.partsFrom, number+1), l.isDropping || number >= l.partsFrom
	}
}

// heightIn returns where the ledger should be after a span. The peers' word has been through the link's queue, so it goes by the clock.
func (l *Link) heightIn(h *height.Height, span time.Duration) uint64 {
	return h.Number + l.blocksIn(max(l.AgreedTime().Since(h.Parent.Time).Std(), 0)+span)
}

func (l *Link) blocksIn(span time.Duration) uint64 {
	return uint64(span/l.Pace.Period()) * l.Pace.BlocksPerTurn()
}

// Spare keeps what a validator that is behind would only drop, or has fetched, from filling its link.
//
// A node behind a full link mostly waits for its next block. One on a full machine has that block, and is running it. It
// gains nothing by asking, and its messages to everyone would fill the machines further. No peer can make a node seem so.
func (l *Link) Spare(h *height.Height, now time.Duration) {
	if h.IsHistory() {
		l.Out.Post(l.Rider.Alight()...)
	}
	l.timeRuns(h, now)
	switch {
	case l.IsFollower || h.Number >= l.partsFrom || h.BlocksBehind() <= max(l.blocksIn(Patience), peerset.EarlyHeights/2):
		l.spareAt = 0
	case l.spareAt == 0:
		// On a good link a short gap is closed by then.
		l.watchFrom(now)
	// Only members count here, since anyone can draw a key.
	case now < l.spareAt || l.received < worthAsking*uint64(len(l.Peers.Everyone())):
	// Parts are coming again, and can be held. To ask now would have those that are on their way come twice.
	case !l.isDropping && now >= l.sparedUntil:
	case l.ran > (now-l.spareAt+Patience/2)*3/4:
		l.watchFrom(now)
	default:
		l.watchFrom(now)
		l.partsFrom, l.sparedUntil, l.isDropping = l.heightIn(h, Patience)+1, now+Patience, false
		// The set of a node that is behind may lack some who lead now, so all with a key are asked.
		keyed := slices.DeleteFunc(slices.Clone(l.Peers.All()), func(p *peerset.Peer) bool { return len(p.Keys) == 0 })
		l.Out.Send(outbox.Control, peerset.To(keyed...), &wire.Message{Spare: &wire.Spare{}})
	}
}

func (l *Link) watchFrom(now time.Duration) { l.spareAt, l.received, l.ran = now+Patience/2, 0, 0 }

func (l *Link) timeRuns(h *height.Height, now time.Duration) {
	if l.runsSince != 0 {
		l.ran += now - l.runsSince
	}
	if l.runsSince = 0; h.Saving {
		l.runsSince = now
	}
}
