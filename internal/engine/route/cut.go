package route

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/spread"
	"harbor/internal/p2p/wire"
)

// This file sends messages round a cut. Package carry knows through whom.

// OnSkipped takes the end of a round of h without a block. Its carrier is doubted, and the new leader attended.
func (r *Router) OnSkipped(h *height.Height) {
	r.Rider.Doubt()
	r.Attend(h, h.Leader())
}

// EnterRound renews or ends this validator's rides.
func (r *Router) EnterRound(h *height.Height) {
	now := r.Uptime()
	if r.Rider.Via() != nil {
		r.Work.RoundsCarried.Add(1)
	}
	r.Carrier.Enter(h.Round.Position, h.Leader(), now)
	for _, letter := range r.Rider.Enter(h.Round.Position, h.Leader(), now) {
		if !h.Behind || letter.Message.Ride.Ends {
			r.Out.Post(letter)
		}
	}
}

// OnSeek answers a member that has not heard a round's leader.
func (r *Router) OnSeek(p *peerset.Peer, seek *wire.Seek) {
	if p.Seat >= 0 && r.Affords(p, peerset.CostOfAnswer) {
		r.Out.Post(r.Carrier.OnSeek(p, seek, r.Uptime())...)
	}
}

// OnRide gives a new rider what it has missed. It may still be at the height before.
func (r *Router) OnRide(h *height.Height, p *peerset.Peer, ride *wire.Ride) {
	if p.Seat < 0 || h.Self < 0 {
		return
	}
	isNew, letters := r.Carrier.OnRide(p, ride, r.Uptime())
	if !isNew || !r.Affords(p, peerset.CostOfAnswer) {
		return
	}
	for _, stream := range []*spread.Stream{h.ParentStream, h.Round.Block.Stream()} {
		if stream == nil || stream.Position().Before(ride.Position) {
			continue
		}
		for number := range stream.Len() {
			r.Serve(p, func() int {
				part, bytes := stream.Serve(&wire.WantShards{Part: uint8(number)}, p)
				letters = append(letters, part...)
				return bytes
			})
		}
	}
	r.Out.Post(letters...)
	if ride.Height == h.Number {
		r.sendCertificates(h, p, ride.Round, false)
	} else {
		r.SendDecision(h, p, ride.Height)
	}
}

// CarryWord passes on a part that came without a shard, from the leader's own link.
func (r *Router) CarryWord(h *height.Height, number uint8) {
	if held, holds := h.Round.Block.Stream().CarryWord(number); held != nil {
		r.Out.Post(r.Carrier.OnWord(&wire.Brought{Part: held}, len(held.Whole), holds, r.Uptime())...)
	}
}

// CarryProposal passes on a proposal from the leader's own link. isSealed is called only if somebody wants it.
func (r *Router) CarryProposal(proposal *wire.Proposal, isSealed func() bool) {
	r.Out.Post(r.Carrier.OnWord(&wire.Brought{Proposal: proposal}, sizeOf(proposal.Lock), sync.OnceValue(isSealed), r.Uptime())...)
}

// CarryShard passes a shard that came from a seat on to the riders that have not had it from there.
func (r *Router) CarryShard(h *height.Height, shard *wire.Shard, from int) {
	if !shard.PassOn || from != h.Leader() {
		r.carryShard(h.Round.Block.Stream(), shard, from)
	}
}

func (r *Router) carryShard(stream *spread.Stream, shard *wire.Shard, from int) {
	if !r.Carrier.HasRiders() {
		return
	}
	if m, helper := stream.Carry(shard.Of.Number, shard.Index); m != nil {
		if from != helper {
			from = carry.Nobody
		}
		r.Out.Send(outbox.Block, r.Carrier.For(from, len(shard.Data), r.Uptime()), m)
	}
}

// Deal sends a part of this leader's block. Its own riders get every shard, since no helper sends one back to it.
func (r *Router) Deal(stream *spread.Stream, letters []outbox.Letter) {
	r.Out.Post(letters...)
	for _, letter := range letters {
		if shard := letter.Message.Shard; shard != nil {
			r.carryShard(stream, shard, int(shard.Of.Shards[shard.Index].Helper))
		}
	}
}

// CarrySkip has a few peers take this validator's skip to the coming leaders to whom its path is broken. If links
// are so cut that nobody hears a quorum skip, and no leader speaks, nobody has a carrier.
func (r *Router) CarrySkip(h *height.Height) {
	if h.Self < 0 || !h.HasSkipped(h.Self) {
		return
	}
	// One who attends no block is most likely down, and is tried only once the round is stuck.
	needsNoCarrier := func(seat int) bool { return h.IsAbsent(seat) && !h.Round.Stuck || !r.Peers.IsPathBroken(seat) }
	if beyond := slices.DeleteFunc(h.ComingLeaders(), needsNoCarrier); len(beyond) > 0 {
		vote, _ := h.Tally.Vote(h.Skip(), h.Self)
		few := carry.Candidates(r.Peers, r.Pace.Few(carry.AskedAtOnce), func(p *peerset.Peer) bool { return !slices.Contains(beyond, p.Seat) })
		r.sendOnward(h, peerset.To(few...), &wire.Vote{Vote: vote}, beyond)
	}
}

// sendRound has the carriers take this validator's vote to those seats of h that its own links may not reach.
func (r *Router) sendRound(h *height.Height, vote chain.Vote, window uint32, seats ...int) {
	if carriers := r.Rider.Carriers(); len(carriers) > 0 {
		r.sendOnward(h, carriers, &wire.Vote{Vote: vote, Window: window}, slices.DeleteFunc(slices.Clone(seats), r.Rider.Hears))
	}
}

// carryRequest has a late validator's commit taken to those whom its request for a wait cannot reach. Carriers take only
// a few votes a round. So in a large set each request goes to others, which is enough since it holds for several waits.
func (r *Router) carryRequest(h *height.Height, commit chain.Vote) {
	const messages = 4
	if len(r.Rider.Carriers()) == 0 || !r.Attendance.TakeRequest() {
		return
	}
	beyond := slices.DeleteFunc(slices.Clone(r.Peers.ByPower()), func(seat int) bool { return seat >= h.Set.Len() || r.Rider.Hears(seat) })
	groups := slices.Collect(slices.Chunk(beyond, wire.MaxOnward))
	for range min(messages, len(groups)) {
		r.requestsCarried++
		r.sendRound(h, commit, 0, groups[r.requestsCarried%len(groups)]...)
	}
}

func (r *Router) sendOnward(h *height.Height, through peerset.Audience, m *wire.Vote, seats []int) {
	for _, seat := range seats {
		if key := h.Member(seat).Key; !slices.Contains(m.Onward, key) && len(m.Onward) < wire.MaxOnward {
			m.Onward = append(m.Onward, key)
		}
	}
	tally := r.Tallies.At(m.Vote.Height)
	if len(m.Onward) == 0 || tally == nil {
		return
	}
	if m.Window == 0 {
		r.Out.Send(outbox.Vote, through, &wire.Message{Vote: m})
		return
	}
	r.Seat.Pen.Seal(tally.Set(), m.Sealed(), func(seal chain.Signature) {
		m.Seal = &seal
		r.Out.Send(outbox.Vote, through, &wire.Message{Vote: m})
	})
}

// CarryVote takes a genuine vote that is to be carried, or has been, and whose signer has a key. An error means
// that the offer beside it is forged.
func (r *Router) CarryVote(h *height.Height, p *peerset.Peer, m *wire.Vote, key chain.PublicKey) error {
	if err := r.takeOffer(h, p, m, key); err != nil {
		return err
	}
	if seat, isMember := h.Set.ByKey(key); isMember && m.Carried && m.Vote.Kind == chain.KindCommit && m.Vote.Height < h.Number {
		r.Attendance.OnLateCommit(h, h.Member(seat))
	}
	if !m.Carried && r.Carrier.TakesVote(p, m.Vote.Kind) && r.Affords(p, peerset.CostOfMessage*time.Duration(len(m.Onward))) {
		r.Out.Send(outbox.Vote, r.Peers.Holders(m.Onward, p), &wire.Message{Vote: &wire.Vote{Vote: m.Vote, Window: m.Window, Seal: m.Seal, Carried: true}})
	}
	return nil
}

// takeOffer checks the seal on a window that is to be carried, or has been carried to a coming leader.
func (r *Router) takeOffer(h *height.Height, p *peerset.Peer, m *wire.Vote, key chain.PublicKey) error {
	leads := h.Leads() || h.LeadsNext()
	if m.Window == 0 || m.Carried && (m.Vote.Height < h.Parent.Height || !leads) {
		return nil
	}
	r.Charge(p, peerset.CostOfAnswer/2)
	if m.Seal == nil || !r.BearsSeal(key, m.Sealed(), *m.Seal) {
		return fmt.Errorf("validator %d has not sealed the window that is carried for it", m.Vote.Signer)
	}
	if m.Carried {
		r.Window.Hear(r.Peers.Afar(key), m.Window, r.Uptime())
	}
	return nil
}

// BearsSeal checks the signature that lets a third node carry what no vote covers.
func (r *Router) BearsSeal(key chain.PublicKey, sealed []byte, seal chain.Signature) bool {
	r.Work.VoteSignatures.Add(1)
	return key.Verify(chain.PartDigest(r.Domain, sealed), seal)
}
