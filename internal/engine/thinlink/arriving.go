package thinlink

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

// IsBringing reports whether the link is at work on what may be the round's block, so that a copy would only queue behind it.
//
// Faulty peers can trickle their bytes. So it takes a third of the power, or the leader, which could as well keep its block. The
// next leader cannot afford to go by the leader alone, and nobody waits for longer than Patience.
func (l *Link) IsBringing(h *height.Height, alarm *pace.Alarm) bool {
	if h.Leads() || h.Self < 0 || h.IsHistory() || alarm.Now-h.RoundStart() >= Patience {
		return false
	}
	b := &l.busy
	if b.position != h.Round.Position {
		*b = busy{position: h.Round.Position}
	}
	if alarm.Now >= b.lookAt {
		if b.lookAt = alarm.Now + pace.Moment/4; l.isBusy(h) {
			// What has queued behind a long message needs a moment too.
			b.until = alarm.Now + pace.Moment
		}
	}
	if alarm.Now < b.until {
		alarm.Set(b.lookAt)
	}
	return alarm.Now < b.until
}

// busy is what the links showed in a round. They are next looked at from lookAt, since that goes through the whole set.
type busy struct {
	position      chain.Position
	lookAt, until time.Duration
}

func (l *Link) isBusy(h *height.Height) bool {
	var power uint64
	for seat, member := range h.Set.Members() {
		if !slices.ContainsFunc(l.Peers.At(seat), func(p *peerset.Peer) bool { return l.IsArriving(p.ID) }) {
			continue
		}
		if power += member.Power; h.Set.IsOverThird(power) || seat == h.Leader() && !h.LeadsNext() {
			return true
		}
	}
	return false
}
