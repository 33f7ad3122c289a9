package standing

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/signer/shift"
)

// CountReach is called at each beat of a host whose shared signer holds some keys. It counts only while a block is
// overdue. A validator is asked once it has been quiet for a while, which grows with the stall, and never while it owes an answer.
func (w *Watcher) CountReach(h *height.Height, own []chain.PublicKey) (reach shift.Reach) {
	// A host that stands by has too few links to show a quorum.
	if isStalled := w.IsStalled(h) && !h.Behind; w.Seat.IsFollower() && w.Dialer.WholeSet != isStalled {
		w.Dialer.WholeSet = isStalled
		w.Dialer.Dial()
	}
	now, set := w.Uptime(), w.Peers.Members()
	if now <= h.Due+w.Pace.Patience() || w.Seat.Retired() {
		return shift.Reach{}
	}
	quietFor := min(max(pace.AskEvery/2, (now-h.Due)/4), pollEvery)
	var ask []*peerset.Peer
	for seat, member := range set.Members() {
		if seat == w.Peers.Self() || slices.Contains(own, member.Key) {
			reach.Power += member.Power
			continue
		}
		for _, p := range w.Peers.At(seat) {
			if p.Claimed == 0 || p.OwesSince != 0 && now > p.OwesSince+pace.AskEvery+w.Peers.Trip(p) {
				continue
			}
			// Those beyond a quorum are left in peace, until one before them fails.
			if set.IsQuorum(reach.Power) {
				break
			}
			if p.OwesSince == 0 && now >= p.HeardAt+quietFor {
				ask, p.OwesSince = append(ask, p), now
			}
			reach.Power, reach.Age = reach.Power+member.Power, max(reach.Age, uint32((now-p.HeardAt)/shift.BeatEvery))
			break
		}
	}
	w.Ask(h, peerset.To(ask...))
	if set.IsQuorum(reach.Power) {
		reach.Power = shift.Quorum
	}
	return reach
}
