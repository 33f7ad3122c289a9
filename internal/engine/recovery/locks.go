package recovery

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
)

// A lockQuestion is where and when this node last asked for the reports that R8 needs.
type lockQuestion struct {
	position chain.Position
	at       time.Duration
}

// WantLocks returns the peers to ask for their status now, while R8 keeps this validator from preparing. A peer sends
// its lock before its reply, if the question shows that this node lacks it.
func (r *Recovery) WantLocks(h *height.Height, alarm *pace.Alarm) (ask peerset.Audience) {
	seats := r.Seat.AwaitedLocks(h)
	if len(seats) == 0 || r.asked.position == h.Round.Position && !alarm.Reached(r.asked.at+r.Pace.AskGap()) {
		return nil
	}
	r.asked = lockQuestion{h.Round.Position, alarm.Now}
	alarm.Set(alarm.Now + r.Pace.AskGap())
	for _, seat := range seats {
		ask = append(ask, r.Peers.ToSeat(seat)...)
	}
	return ask
}

// tellLock answers a Call with this validator's lock. R8 has no use for a report from round 0.
func (r *Recovery) tellLock(h *height.Height, p *peerset.Peer, nonce chain.Hash) {
	own := consensus.LockReport{Position: r.Seat.Position(h), Locked: r.Seat.LockRank(h)}
	if own.Round == 0 {
		return
	}
	r.Seat.Pen.Answer(&signer.Request{Lock: &own}, func(reply *signer.Reply) {
		for i, key := range reply.Keys {
			lock := &wire.Lock{Nonce: nonce, Position: reply.Lock.Position, Locked: reply.Lock.Locked, Key: key, Signature: reply.Signatures[i]}
			r.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Lock: lock})
		}
	})
}

// OnLock takes a report for this node, or passes on one that it has asked for, as OnAnswer does.
func (r *Recovery) OnLock(h *height.Height, p *peerset.Peer, lock *wire.Lock) {
	r.bringBack(p, lock.Nonce, lock.Key, &wire.Message{Lock: lock})
	isIts := func(seat int) bool { return h.Member(seat).Key == lock.Key }
	if lock.Nonce != r.Nonce || p.Seat < 0 || !r.Affords(p, peerset.CostOfAnswer/2) || !slices.ContainsFunc(r.Seat.AwaitedLocks(h), isIts) {
		return
	}
	r.Work.VoteSignatures.Add(1)
	if lock.Key.Verify(chain.LockDigest(r.Domain, lock.Position, lock.Locked), lock.Signature) {
		r.Seat.Restart.OnLock(lock.Key, consensus.LockReport{Position: lock.Position, Locked: lock.Locked})
	}
}
