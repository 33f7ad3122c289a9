// Package thinlink lets a validator catch up over a link that can hardly carry the ledger.
//
// A validator that stays far behind sends Spare, and its peers then send it no parts of new blocks for a while. It
// also takes its link for thin from then on, and waits longer for what is on its way before it asks for another copy.
// Spare affects only what its sender gets, so a faulty peer harms nobody else with it.
package thinlink

import (
	"slices"
	"time"

	"harbor/internal/engine/carry"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

const (
	// farBehind is more than any round trip that a validator may have, so distance alone never makes it so.
	farBehind = 2 * time.Second
	askEvery  = time.Second
	sparedFor = 2 * askEvery
	// thinFor is how long a node that has stayed far behind takes its link for thin.
	thinFor = 2 * time.Minute
	// worthAsking is the bytes that a link must bring for each member that is asked to spare it. Nodes also fall behind
	// on full machines, with idle links, and a message from each to all the rest then fills the machines further.
	worthAsking = 512
)

// A Link is what a node knows of its own connection.
type Link struct {
	*part.Env
	Rider *carry.Rider
	// IsFollower means that the node is sent no parts in any case.
	IsFollower bool

	// spareAt, unless 0, is when a node that is still far behind next asks to be sent no new parts.
	spareAt time.Duration
	// received is the bytes that have come since spareAt was set.
	received uint64
	// thinUntil is the uptime until which it takes its link for thin.
	thinUntil time.Duration
}

// Count takes the size of a message that has come.
func (l *Link) Count(bytes int) { l.received += uint64(bytes) }

// OnSpare takes a peer's request to be sent no new parts.
func (l *Link) OnSpare(p *peerset.Peer) { p.SparedUntil = l.Uptime() + sparedFor }

// AwaitsParts reports whether a thin link is still bringing a block that has been decided. Its leader may be
// withholding the rest, so the wait ends before the node is far behind.
func (l *Link) AwaitsParts(h *height.Height, alarm *pace.Alarm) bool {
	final := h.Final()
	return alarm.Now < l.thinUntil && final != nil && h.Round.Block.MayBecome(final.Block) && !h.IsHistory() &&
		!alarm.Reached(h.RoundStart()+farBehind)
}

// AwaitsLeader reports whether a thin link has lately brought word from the leader, so that no carrier is needed.
func (l *Link) AwaitsLeader(h *height.Height, alarm *pace.Alarm) bool {
	return alarm.Now < l.thinUntil && slices.ContainsFunc(l.Peers.At(h.Leader()), func(p *peerset.Peer) bool {
		return !alarm.Reached(p.HeardAt + farBehind)
	})
}

// Spare keeps what a validator that is behind would only drop, or has fetched, from filling its link.
func (l *Link) Spare(h *height.Height, now time.Duration) {
	if h.IsHistory() {
		l.Out.Post(l.Rider.Alight()...)
	}
	switch {
	case l.IsFollower || !h.IsHistory() || h.BlocksBehind() <= uint64(farBehind/l.Pace.Period())*l.Pace.BlocksPerTurn():
		l.spareAt = 0
	case l.spareAt == 0:
		// On a good link a short gap is closed by then.
		l.spareAt, l.received = now+askEvery, 0
	// Only members count here, since anyone can draw a key.
	case now >= l.spareAt && l.received >= worthAsking*uint64(len(l.Peers.Everyone())):
		l.spareAt, l.thinUntil, l.received = now+askEvery, now+thinFor, 0
		// The set of a node that is behind may lack some who lead now, so all with a key are asked.
		keyed := slices.DeleteFunc(slices.Clone(l.Peers.All()), func(p *peerset.Peer) bool { return len(p.Keys) == 0 })
		l.Out.Send(outbox.Control, peerset.To(keyed...), &wire.Message{Spare: &wire.Spare{}})
	}
}
