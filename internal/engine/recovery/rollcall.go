package recovery

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
)

// A rollCall is how a validator that has started behind a cut gets the answers that R1 and R2 need. Its peers
// carry its nonce to those whom it cannot reach, and bring back their signed positions. A peer that is cut from some of
// those too hands their part of the call to one other, which hands it no further.
type rollCall struct {
	// calledAt is when this node last asked, and next the seat at which it goes on.
	calledAt time.Duration
	next     int
	// greetedAt is when a validator last gave its first answer over a link of its own.
	greetedAt time.Duration
	// carried are the calls of others whose answers this node would still pass on.
	carried []carriedCall
	// servedAt is when a seat last had a call carried.
	servedAt map[int]time.Duration
	twin     twinCall
}

type carriedCall struct {
	caller *peerset.Peer
	nonce  chain.Hash
	// second, if set, has been asked for those who are beyond this node's own reach.
	second *peerset.Peer
	beyond []chain.PublicKey
	// owesAnswer and owesLock are those who were asked, and have not sent that yet.
	owesAnswer, owesLock []chain.PublicKey
	at                   time.Duration
}

const (
	callsAtOnce  = 4
	callsOfAPeer = 2
	// mostCarriedCalls keeps what a carrier asks of one validator within half of its budget there.
	mostCarriedCalls = 16
)

// hasVouched is false for a validator that has answered only without its data, since it may recover.
func (r *Recovery) hasVouched(key chain.PublicKey) bool {
	answer, answered := r.Seat.Restart.AnswerOf(key)
	return answered && !answer.Lost
}

// isStillLinking reports whether links are being made, in a set that is larger than one call holds. All who start together
// would then ask for what is already on its way. Each validator gives a first answer once, so it can put a call off once.
func (r *Recovery) isStillLinking(h *height.Height, now time.Duration) bool {
	return h.Set.Len() > wire.MaxOnward && now < r.rollCall.greetedAt+max(pace.AskEvery, r.Pace.Patience())
}

// CallRoll asks a few peers for the answers that are missing, while this validator may not sign or prepare.
func (r *Recovery) CallRoll(h *height.Height, alarm *pace.Alarm) {
	r.callTwin(h, alarm.Now)
	c, members := &r.rollCall, h.Set.Members()
	locks := r.Seat.AwaitedLocks(h)
	if !r.Seat.TakesPart(h) || r.Seat.MaySign(h) && len(locks) == 0 || !alarm.Reached(c.calledAt+r.Pace.AskGap()) {
		return
	}
	c.calledAt = alarm.Now
	alarm.Set(alarm.Now + r.Pace.AskGap())
	if r.isStillLinking(h, alarm.Now) {
		return
	}
	for _, carrier := range r.Peers.Spread(r.Pace.Few(callsAtOnce), func(*peerset.Peer) bool { return true }) {
		call := &wire.Call{Nonce: r.Nonce}
		for left := len(members); left > 0 && len(call.Onward) < wire.MaxOnward; left-- {
			c.next = (c.next + 1) % len(members)
			if key := members[c.next].Key; c.next != h.Self && (!r.hasVouched(key) || slices.Contains(locks, c.next)) {
				call.Onward = append(call.Onward, key)
			}
		}
		if len(call.Onward) > 0 {
			r.Out.Send(outbox.Control, peerset.To(carrier), &wire.Message{Call: call})
		}
	}
}

// OnCall answers a roll call, or carries it to the validators that it names.
func (r *Recovery) OnCall(h *height.Height, p *peerset.Peer, call *wire.Call) {
	switch {
	case p.Seat < 0 || !r.Affords(p, peerset.CostOfAnswer):
	case len(call.Onward) > 0:
		if carried := r.carryCall(p, call); carried != nil && !isHandedOn(p, call) {
			r.handOn(h, carried)
		}
	case !r.isTwinNonce(call.Nonce):
		// It may be asked for either key around a rotation.
		r.Seat.Pen.Answer(&signer.Request{Position: &signer.Position{Nonce: call.Nonce, At: r.Seat.Position(h)}}, func(reply *signer.Reply) {
			for i, key := range reply.Keys {
				answer := &wire.Answer{Nonce: call.Nonce, Position: reply.Standing.Position, Lost: reply.Standing.Lost, Key: key, Signature: reply.Signatures[i]}
				r.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Answer: answer})
			}
		})
		r.tellLock(h, p, call.Nonce)
	}
}

// isHandedOn goes by the mark of a first carrier, which names itself. No caller needs its own answer.
func isHandedOn(from *peerset.Peer, call *wire.Call) bool {
	return slices.Contains(from.Keys, call.Onward[0])
}

// handOn asks another peer each time, so that a repeated call finds one beyond the cut.
func (r *Recovery) handOn(h *height.Height, call *carriedCall) {
	beyond := slices.DeleteFunc(slices.Clone(call.owesAnswer), func(key chain.PublicKey) bool {
		seat, isMember := h.Set.ByKey(key)
		return !isMember || !r.Peers.IsPathBroken(seat)
	})
	if len(beyond) == 0 || h.Self < 0 {
		return
	}
	onward := append([]chain.PublicKey{h.Member(h.Self).Key}, beyond[:min(len(beyond), wire.MaxOnward-1)]...)
	for _, second := range carry.Candidates(r.Peers, 1, func(p *peerset.Peer) bool { return p != call.caller }) {
		call.second, call.beyond = second, beyond
		r.Out.Send(outbox.Control, peerset.To(second), &wire.Message{Call: &wire.Call{Nonce: call.nonce, Onward: onward}})
	}
}

// roomFor keeps half of the room for callers that have not been served lately. That lasts as long as it would take to
// serve the whole set there, so a third that calls all the time can fill it for only a third of the time.
func (c *rollCall) roomFor(caller *peerset.Peer, seats int, now time.Duration) int {
	if c.servedAt == nil {
		c.servedAt = map[int]time.Duration{}
	}
	const kept = mostCarriedCalls / 2
	if at, isServed := c.servedAt[caller.Seat]; isServed && now < at+pace.AnswerWait*time.Duration(seats)/kept {
		return mostCarriedCalls - kept
	}
	return mostCarriedCalls
}

// carryCall returns nil if there is no room for the call.
func (r *Recovery) carryCall(caller *peerset.Peer, call *wire.Call) *carriedCall {
	c, now, own := &r.rollCall, r.Uptime(), 0
	c.carried = slices.DeleteFunc(c.carried, func(each carriedCall) bool { return now >= each.at+pace.AnswerWait })
	for _, each := range c.carried {
		if each.caller.Seat == caller.Seat {
			own++
		}
	}
	if own >= callsOfAPeer || len(c.carried) >= c.roomFor(caller, r.Peers.Members().Len(), now) {
		return nil
	}
	c.servedAt[caller.Seat] = now
	c.carried = append(c.carried, carriedCall{caller: caller, nonce: call.Nonce, owesAnswer: slices.Clone(call.Onward), owesLock: slices.Clone(call.Onward), at: now})
	r.Out.Send(outbox.Control, r.Peers.Holders(call.Onward, caller), &wire.Message{Call: &wire.Call{Nonce: call.Nonce}})
	return &c.carried[len(c.carried)-1]
}

// OnAnswer takes an answer for this node, or passes on one that it has asked for. A carrier does not check the
// signature, so a bad one is not held against it. It reports whether the answer counts here.
func (r *Recovery) OnAnswer(h *height.Height, p *peerset.Peer, answer *wire.Answer) (counts bool) {
	r.bringBack(p, answer.Nonce, answer.Key, &wire.Message{Answer: answer})
	r.hearTwin(p, answer)
	_, isMember := h.Set.ByKey(answer.Key)
	if answer.Nonce != r.Nonce || p.Seat < 0 || !isMember || r.hasVouched(answer.Key) || !r.isSigned(p, answer) {
		return false
	}
	r.Seat.Restart.OnAnswer(answer.Key, consensus.Answer{Position: answer.Position, Lost: answer.Lost || r.hasForgotten(answer.Position, answer.Key)})
	return true
}

// isSigned checks an answer, if the peer that has brought it can afford that.
func (r *Recovery) isSigned(p *peerset.Peer, answer *wire.Answer) bool {
	if !r.Affords(p, peerset.CostOfAnswer/2) {
		return false
	}
	r.Work.VoteSignatures.Add(1)
	return answer.Key.Verify(chain.PositionDigest(r.Domain, answer.Nonce, answer.Position, answer.Lost), answer.Signature)
}

// bringBack passes an Answer or a Lock from the holder of its key, or the second carrier, to whoever has called for it, once.
func (r *Recovery) bringBack(from *peerset.Peer, nonce chain.Hash, key chain.PublicKey, m *wire.Message) {
	for i := range r.rollCall.carried {
		call := &r.rollCall.carried[i]
		owing := &call.owesAnswer
		if m.Lock != nil {
			owing = &call.owesLock
		}
		if place := slices.Index(*owing, key); place >= 0 && call.nonce == nonce && (slices.Contains(from.Keys, key) || from == call.second && slices.Contains(call.beyond, key)) {
			*owing = slices.Delete(*owing, place, place+1)
			r.Out.Send(outbox.Control, peerset.To(call.caller), m)
		}
	}
}
