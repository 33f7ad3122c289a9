package propose

import (
	"slices"

	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
)

// helpers chooses those to whom this validator, as the leader, hands its chores for the block at some place in its turn.
func (p *Proposer) helpers(h *height.Height, place uint64, wanted func(h *height.Height, name string) bool) peerset.Helpers {
	p.Review.Advance(p.Uptime())
	seats := h.Schedule.Seats(h.Round.Round+uint32(place), func(seat int) bool {
		return p.Rider.Hears(seat) && wanted(h, h.Member(seat).Name) && p.hasOutlivedSkip(h, seat)
	})
	return p.Peers.Helpers(seats, p.Uptime())
}

// hasOutlivedSkip is false for a validator that may have gone with the leader of the round before, of which no record of
// attendance can know yet. All who are left have sent this leader their skips.
func (p *Proposer) hasOutlivedSkip(h *height.Height, seat int) bool {
	hasSpoken := func(peer *peerset.Peer) bool { return peer.HeardAt >= h.OpenedAt }
	return h.Opening() == nil || h.Opening().Has(seat) || slices.ContainsFunc(p.Peers.At(seat), hasSpoken) && !p.Peers.IsPathBroken(seat)
}

// hasJustSigned reports whether the newest attendance holds a validator's commit, or this node has its
// commit of the last full block. So the last leader cannot choose the next one's helpers by leaving others out.
func hasJustSigned(h *height.Height, name string) bool {
	if _, absent := slices.BinarySearch(h.Parent.Absent, name); !absent {
		return true
	}
	_, committed := h.CommittedFull(name)
	return committed
}

// isAround is less strict, and is for collectors. When blocks are short a distant region misses most of
// them, and without collectors of its own it would miss all.
func isAround(h *height.Height, name string) bool {
	return h.Parent.Rota == nil || !h.Parent.Rota.IsAway(name)
}
