package resolve

import (
	"slices"
	"time"

	"harbor/internal/engine/carry"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/spread"
	"harbor/internal/p2p/wire"
)

// mostPulled is how many parts are asked for at once, since one word can claim that hundreds exist.
const mostPulled = 8

// byShards asks for the shards of the round's block that seem lost. To ask for one that only queues would lengthen the queue.
func (s *Search) byShards(alarm *pace.Alarm) (hasAsked bool) {
	h := s.height
	if !h.Round.Block.TakesParts(s.Window.CheckedBytes(h.Failed), h.IsProposalCertified()) || h.HasProposedBlock() {
		return false
	}
	// This is longer than a busy helper needs to pass a shard on.
	overdue := s.Pace.Retry() * 2 / 3
	stream, lacking := h.Round.Block.Stream(), 0
	fanOut := stream.FanOut()
	for number, gap := range stream.Gaps {
		if lacking++; lacking > mostPulled {
			break
		}
		dueAt, proven := gap.AgainAt, []int(nil)
		if gap.Pulls == 0 {
			dueAt, proven = lossSince(stream, number, gap)
			dueAt += 2*fanOut + overdue
		}
		if !alarm.Reached(dueAt) {
			continue
		}
		asked := s.shardSources(gap.Pulls, proven, alarm.Now)
		s.Out.Send(outbox.Control, peerset.To(asked...), &wire.Message{WantShards: stream.Want(number)})
		s.Work.Pulls.Add(1)
		wait := s.Peers.Farthest(asked) + (fanOut+overdue/4)<<min(gap.Pulls, 6)
		gap.Pulls, gap.AgainAt = gap.Pulls+1, alarm.Now+wait
		alarm.Set(gap.AgainAt)
		hasAsked = true
	}
	return hasAsked
}

// lossSince returns when the evidence began that a part's missing shards are lost. Either half of its helpers have
// outrun the others, or those of a later part have, or no helper has brought anything. proven are that later part's.
func lossSince(stream *spread.Stream, number int, gap *spread.Gap) (_ time.Duration, proven []int) {
	if gap.IsHalfHere {
		return gap.GrewAt, nil
	}
	at, proven := stream.OvertakenAt(number)
	return max(gap.GrewAt, at), proven
}

// shardSources returns whom to ask for a part after so many tries. A nearby validator answers soonest, but only the
// leader is sure to have it. Once both have failed, one cut may hide both, so every other try then goes
// to a peer at any distance.
//
// If most of a part is missing, the neighbours lack it too. A helper with a proven path then comes first, which spares the leader.
func (s *Search) shardSources(pulls int, proven []int, now time.Duration) []*peerset.Peer {
	if len(proven) > 0 && s.Rider.Via() == nil {
		if helper := s.Peers.Next(func(p *peerset.Peer) bool { return slices.Contains(proven, p.Seat) }); helper != nil {
			return []*peerset.Peer{helper}
		}
	}
	if pulls == 0 && s.Rider.IsGuessing() {
		return []*peerset.Peer{s.Rider.Newest()}
	}
	sure, nearbyTurn := s.Peers.At(s.height.Leader()), 0
	if carrier := s.Rider.Via(); carrier != nil {
		// A rider's neighbours are most likely beyond the same cut, so its carrier comes first.
		sure, nearbyTurn = []*peerset.Peer{carrier}, 1
	}
	if pulls > 0 && pulls%2 == 0 {
		return carry.Candidates(s.Peers, 1, func(p *peerset.Peer) bool { return !slices.Contains(sure, p) })
	}
	if nearby := s.Peers.NextNearby(now); pulls == nearbyTurn && nearby != nil {
		return []*peerset.Peer{nearby}
	}
	return sure
}
