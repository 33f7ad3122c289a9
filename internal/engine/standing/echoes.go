package standing

import (
	"slices"
	"time"

	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// nextToEcho returns those of the largest third whose word is not yet as new as wanted. Blocks are late for everyone at
// once, so a peer is never sent an echo while its last could still be of use: a slow network gets its questions slowly.
//
// One who owes an answer may never give it. Others are asked in its place, and it is asked only if they are too few.
func nextToEcho(peers *peerset.Set, wanted, now, again time.Duration, counts func(*peerset.Peer) bool) []*peerset.Peer {
	var ask, doubtful []*peerset.Peer
	var power uint64
	set := peers.Members()
	for _, seat := range peers.ByPower() {
		before := len(ask)
		for _, p := range peers.At(seat) {
			switch {
			case !counts(p):
			case p.OwesEcho() || p.OwesSince != 0:
				doubtful = append(doubtful, p)
			default:
				ask = append(ask, p)
			}
		}
		if len(ask) > before {
			power += set.Members()[seat].Power
		}
		// In a small set, spares cost little, and save the wait for one that has just died.
		if set.IsOverThird(power) && len(ask) >= AskedAtOnce {
			doubtful = nil
			break
		}
	}
	return slices.DeleteFunc(append(ask, doubtful...), func(p *peerset.Peer) bool {
		return p.FreshAsOf > wanted || p.OwesEcho() && now < p.EchoAskedAt+again
	})
}

// echoesAreMany reports whether even the largest third of the power is a crowd.
func echoesAreMany(peers *peerset.Set) bool {
	var power uint64
	set, seats := peers.Members(), peers.ByPower()
	for _, seat := range seats[:min(len(seats), 2*AskedAtOnce)] {
		power += set.Members()[seat].Power
	}
	return !set.IsOverThird(power)
}

// slowFor is how long a ledger whose validators answer counts as slow, and not as stalled.
const slowFor = 6 * pace.GiveUpAfter

// expectsBlock reports whether the ledger is merely slow: a quorum is linked, and hardly any of those leave a question unanswered.
// Every node is asked for its status all the time. Echoes for that would go from all to a third, and on full machines keep the next block late too.
//
// A minority can fall silent to bring those echoes back, but only once blocks are 5 s late anyway.
func (w *Watcher) expectsBlock(h *height.Height) bool {
	set, now, silent := w.Peers.Members(), w.Uptime(), 0
	for _, p := range w.Peers.All() {
		if p.Seat >= 0 && !isHeard(p, now) {
			silent++
		}
	}
	return w.touch.WholeSet && set.IsQuorum(set.Power()-w.Peers.Away().Unlinked) && silent < AskedAtOnce &&
		!w.IsHalted(h.Parent) && now < w.proof.timelyAt+slowFor
}

// An owedEcho waits until the node is known to have held its seat when the echo came. A follower's waits for more: it
// relies on this node's word that it is current, so it counts as a reader here.
type owedEcho struct {
	to     *peerset.Peer
	number uint32
	cameAt time.Duration
	isDue  bool
}

// OnEcho returns a peer's echo, or takes one of the node's own that has come back.
func (w *Watcher) OnEcho(h *height.Height, p *peerset.Peer, echo *wire.Echo) {
	isPeers := func(o *owedEcho) bool { return o.to == p }
	switch {
	case echo.Height != 0:
		if p.OnEcho(echo.Number); p.Seat >= 0 {
			w.proof.trip = w.Uptime() - p.FreshAsOf
		}
		w.onNews()
		w.NoteHeight(h, p, echo.Height)
	case !w.Affords(p, peerset.CostOfMessage):
	case len(p.Keys) > 0:
		w.owed = slices.DeleteFunc(w.owed, isPeers)
		w.owed = append(w.owed, &owedEcho{to: p, number: echo.Number, cameAt: w.Uptime(), isDue: true})
		w.returnOwedEchoes(h)
		// A validator that hears too few others takes a packet only if one of them is current.
		if p.Seat >= 0 && w.IsHalted(h.Parent) && len(w.proof.readers) == 0 {
			w.Await(h, Glance, func(bool) {})
		}
	case !slices.ContainsFunc(w.owed, isPeers):
		owed := &owedEcho{to: p, number: echo.Number, cameAt: w.Uptime()}
		w.owed = append(w.owed, owed)
		w.Await(h, vouch, func(bool) { owed.isDue = true })
	}
}

func (w *Watcher) returnEcho(h *height.Height, p *peerset.Peer, number uint32) {
	if !w.Seat.HandsOver(h) {
		w.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Echo: &wire.Echo{Number: number, Height: w.Seat.Position(h).Height}})
	}
}

// returnOwedEchoes returns those whose wait is over, and tells each follower whether this node is current.
func (w *Watcher) returnOwedEchoes(h *height.Height) {
	w.owed = slices.DeleteFunc(w.owed, func(o *owedEcho) bool {
		if !o.isDue || w.proof.holdsSeatAsOf(o.cameAt) < o.cameAt {
			return false
		}
		if len(o.to.Keys) == 0 {
			w.Announce(h, peerset.To(o.to))
		}
		w.returnEcho(h, o.to, o.number)
		return true
	})
}
