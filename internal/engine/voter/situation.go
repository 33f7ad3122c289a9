package voter

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
)

// situation gathers what the rules need to know of the world. Only MaySign, MayLackLock and Clock bear on safety: the rest times skips.
func (v *Voter) situation(h *height.Height, now time.Duration) consensus.Situation {
	presence, quietSince := v.leaderPresence(h, now)
	block, maySign := h.Round.Block, v.Seat.MaySign(h)
	return consensus.Situation{
		Now: now, Clock: v.Now(), MaySign: maySign, AwaitsRoll: !maySign && v.awaitsRoll(h), CanBuild: v.Builder.CanBuild(h),
		OthersSkip: v.othersSkip(h, now), HalfSkips: halfSkips(h),
		MayLackLock: len(v.Seat.AwaitedLocks(h)) > 0, Leader: presence, QuietSince: quietSince, RoundTrip: v.Rider.TripTo(h.Leader()), HeardAt: block.Stream().HeardAt,
		WorkedAt: block.WorkedAt(now), OutlinedAt: block.OutlinedAt(), Building: v.Builder.Builds(h), Built: block.Built(),
	}
}

// awaitsRoll reports whether answers for R1 and R2 are missing that this node's own links cannot bring.
func (v *Voter) awaitsRoll(h *height.Height) bool {
	linked := h.Set.Power() - v.Peers.Away().Unlinked
	// In a halt the answers that R4 asks for may never come, and R7 needs this node's skips.
	mustSkip := v.Seat.Restart.HasLostData() && v.IsHalted(h.Parent)
	return !h.Set.IsQuorum(linked) && v.Seat.Restart.Unanswered(h.Set) && !mustSkip
}

// othersSkip counts the validators that are gone with those that skip, since no quorum can then form. A leader
// cannot know whom carriers take its block to, so it gives up for want of links only if it has no more than a third.
//
// Exactly a third is enough, as it is to stop the ledger. Otherwise two of three would sit out each round that the other must skip (R3).
func (v *Voter) othersSkip(h *height.Height, now time.Duration) bool {
	power, away := h.Tally.Power(h.Skip()), v.Peers.Away()
	switch {
	case power == 0 || !consensus.MeetsEveryQuorum(h.Set, power+away.Unlinked+away.Trailing):
		return false
	case consensus.MeetsEveryQuorum(h.Set, power) || h.Signed(chain.KindSkip):
		// Once this validator has skipped, the rules no longer ask.
		return true
	}
	var unlinked, gone uint64
	for seat, member := range h.Set.Members() {
		if presence, _ := v.Rider.Presence(seat, now); presence == consensus.Gone {
			if unlinked += member.Power; !h.HasSkipped(seat) {
				gone += member.Power
			}
		}
	}
	if h.Leads() && h.Set.IsOverThird(h.Set.Power()-unlinked) {
		gone = 0
	}
	return consensus.MeetsEveryQuorum(h.Set, power+gone)
}

// halfSkips reports whether over half of the power seems to have skipped. One that is not sent all skips goes by those of
// the coming leaders. Like the leaders of blocks, they are drawn by power, so the faulty are seldom most of them.
func halfSkips(h *height.Height) bool {
	if !h.Signed(chain.KindSkip) {
		return false
	}
	if h.Tally.Power(h.Skip()) > h.Set.Power()/2 {
		return true
	}
	leaders := h.ComingLeaders()
	if h.Leads() || slices.Contains(leaders, h.Self) {
		return false
	}
	leaders = slices.DeleteFunc(leaders, func(seat int) bool { return h.IsAbsent(seat) && !h.HasSkipped(seat) })
	all := len(leaders)
	return 2*len(slices.DeleteFunc(leaders, h.HasSkipped)) < all
}

func (v *Voter) leaderPresence(h *height.Height, now time.Duration) (_ consensus.Presence, quietSince time.Duration) {
	leader := h.Leader()
	if h.Round.Block.State() == roundblock.Invalid || h.Round.Round == 0 && h.Benched {
		return consensus.Faulty, 0
	}
	// A rider asks its carrier for shards, and so has not tried the leader.
	withholds := h.Round.Block.Proposal() != nil && h.Round.Block.Stream().IsWithheld() && v.Rider.Via() == nil
	if leader != h.Self && h.HasSkipped(leader) || withholds {
		return consensus.Gone, 0
	}
	presence, quietSince := v.Rider.Presence(leader, now)
	if presence == consensus.Gone || !v.owesGreeting(h, max(h.BegunAt, quietSince)) {
		return presence, quietSince
	}
	missed, isUnheard := v.Tallies.Missed(h.Member(leader).Name), v.Rider.IsUnheard()
	switch {
	case isUnheard && h.Round.Round > 0 && !h.Opening().Has(leader) && !v.Rider.SeesCut(now):
		// It had the whole of the last round in which to speak, and its machine has not even acknowledged the skips.
		return consensus.Gone, 0
	case presence == consensus.Quiet:
	case missed > 1 || missed == 1 && isUnheard:
		// One block suffices only if the path is broken, since that block's leader may have left it out on purpose.
		quietSince, _ = h.Expects(v.Rider.TripTo(leader)/2, 0)
		return consensus.Quiet, quietSince
	case isUnheard && v.Rider.SoughtAt() != 0:
		return consensus.Quiet, v.Rider.SoughtAt()
	}
	return presence, quietSince
}

// owesGreeting reports whether the leader has shown no sign of life since an uptime, though it should have.
func (v *Voter) owesGreeting(h *height.Height, since time.Duration) bool {
	greets := v.Pace.Greets() && (h.Round.Round > 0 || !h.Parent.IsQuick())
	hasSpoken := func(p *peerset.Peer) bool { return p.HeardAt >= since }
	return greets && h.Round.Block.Stream().HeardAt == 0 && !h.Leads() && !slices.ContainsFunc(v.Peers.At(h.Leader()), hasSpoken)
}
