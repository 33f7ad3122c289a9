package recovery

import (
	"crypto/sha256"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// A twinCall has a few validators pass a nonce to any other process with this node's key. R4 covers only a former self
// that has stopped, and one that runs at another address has no link to this node. A backup may have been started beside
// it, before or after a host went on shift.
//
// Only the newest key is asked for, since an older one may be a thief's.
type twinCall struct {
	// isUrgent means that the key has voted since the start, so the call does not wait for the last links.
	isNeeded, isUrgent bool
	carriers           []*peerset.Peer
}

func (r *Recovery) callTwin(h *height.Height, now time.Duration) {
	c := &r.rollCall.twin
	if r.Seat.IsFollower() || len(c.carriers) == callsAtOnce {
		return
	}
	if r.Seat.Restart.HasLostData() || r.Seat.TakesShifts {
		c.isNeeded, c.isUrgent = true, c.isUrgent || r.hasSignedSinceStart(h)
	}
	if !c.isNeeded || r.rollCall.greetedAt == 0 || !c.isUrgent && r.isStillLinking(h, now) {
		return
	}
	for _, p := range r.Peers.All() {
		if p.Seat >= 0 && p.Claimed > 0 && len(c.carriers) < callsAtOnce && !slices.Contains(c.carriers, p) {
			c.carriers = append(c.carriers, p)
			r.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Call: &wire.Call{Nonce: r.twinNonce(), Onward: r.Seat.Keys[:1]}})
		}
	}
}

// dropCarrier has another asked in place of one whose link has gone. After a cut, a twin may have started meanwhile.
func (c *twinCall) dropCarrier(gone *peerset.Peer) {
	c.carriers = slices.DeleteFunc(c.carriers, func(p *peerset.Peer) bool { return p == gone })
}

func (r *Recovery) hasSignedSinceStart(h *height.Height) bool {
	if h.ParentCommit == nil || h.Parent.Time <= r.startTime {
		return false
	}
	seat, wasSeated := h.Parent.Signers.ByKey(r.Seat.Keys[0])
	return wasSeated && h.ParentCommit.Has(seat)
}

// twinNonce is one that this node never signs, or a peer could send that answer back.
func (r *Recovery) twinNonce() chain.Hash {
	return sha256.Sum256(slices.Concat(r.Nonce[:], r.Seat.Keys[0][:]))
}

func (r *Recovery) isTwinNonce(nonce chain.Hash) bool {
	return !r.Seat.IsFollower() && nonce == r.twinNonce()
}

func (r *Recovery) hearTwin(p *peerset.Peer, answer *wire.Answer) {
	if p.Seat >= 0 && r.isTwinNonce(answer.Nonce) && answer.Key == r.Seat.Keys[0] && r.isSigned(p, answer) {
		r.Seat.SawTwin("it has answered through another validator")
	}
}
