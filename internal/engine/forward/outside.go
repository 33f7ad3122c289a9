package forward

import (
	"slices"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

// AdvanceOutside is Advance for a node outside the set, at some height. It sees no rounds, so it asks a
// validator to adopt what it holds, and another after each block that lacks it.
func (f *Forwarder) AdvanceOutside(height uint64, alarm *pace.Alarm) []outbox.Letter {
	return f.adoptVia(height, f.chooseVia, alarm)
}

// AdvanceBehind is Advance for a node that lags behind a turn, which a block with some number belongs to. It cannot see
// what the newest blocks lack, so it asks a validator that has come that far, and another every few turns.
func (f *Forwarder) AdvanceBehind(turn, number uint64, alarm *pace.Alarm) []outbox.Letter {
	isSpent := func(b *batch) bool { return !b.isAdopted || b.height+stuckAfter <= turn }
	if slices.ContainsFunc(f.sent, isSpent) {
		f.via = nil
		f.takeBack(isSpent)
	}
	return f.adoptVia(turn, func(*pace.Alarm) *peerset.Peer {
		return f.Peers.Next(func(p *peerset.Peer) bool { return p.Seat >= 0 && p.Claimed >= number && !f.Peers.IsPathBroken(p.Seat) })
	}, alarm)
}

func (f *Forwarder) adoptVia(height uint64, choose func(*pace.Alarm) *peerset.Peer, alarm *pace.Alarm) []outbox.Letter {
	f.unsent.Fill(f.Pool)
	if f.via != nil && f.Peers.ByID(f.via.ID) != f.via {
		f.via = nil
		f.takeBack(func(*batch) bool { return true })
	}
	if f.via == nil {
		if f.via = choose(alarm); f.via == nil {
			return nil
		}
	}
	via := peerset.To(f.via)
	letters := f.deliver(nil, f.via.Keys[0], via, height)
	if f.unsent.Bytes() > 0 && alarm.Reached(f.notBefore) {
		b := f.batchFor(height, f.via.Keys, nil)
		b.isAdopted = true
		entries, _ := f.take(b, 0)
		letters = f.pack(letters, via, entries, true)
		f.pause(4*shortestPause, alarm)
	}
	return letters
}

// stuckAfter is the age, in periods, at which a transaction shows that nearby validators do not pass it on.
const stuckAfter = 3

// chooseVia takes the nearby validators in turn, or all of them once a transaction is stuck. A delivery
// has no age to show that it is being dropped, so with one it takes all of them too.
func (f *Forwarder) chooseVia(alarm *pace.Alarm) *peerset.Peer {
	if f.Deliveries.Len() > 0 || f.unsent.HoldsFrom(alarm.Now-stuckAfter*f.Pace.Period()) {
		return f.Peers.Next(func(p *peerset.Peer) bool { return p.Seat >= 0 })
	}
	return f.Peers.NextNearby(alarm.Now)
}
