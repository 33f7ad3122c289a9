package resolve

import (
	"slices"
	"time"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// mostPulled is how many parts are asked for at once, since one word can claim that hundreds exist.
const mostPulled = 8

// byShards asks for the shards of the round's block that are overdue.
func (s *Search) byShards(alarm *pace.Alarm) {
	h := s.height
	if !h.Round.Block.TakesParts(s.Window.CheckedBytes(h.Failed), h.IsProposalCertified()) || h.HasProposedBlock() {
		return
	}
	// This is longer than a busy helper needs to pass a shard on.
	overdue := s.Pace.Retry() * 2 / 3
	stream, lacking := h.Round.Block.Stream(), 0
	for number, gap := range stream.Gaps {
		if lacking++; lacking > mostPulled {
			return
		}
		dueAt := gap.AgainAt
		if gap.Pulls == 0 {
			dueAt = gap.GrewAt + overdue
		}
		if !alarm.Reached(dueAt) {
			continue
		}
		asked := s.shardSources(gap.Pulls, alarm.Now)
		s.Out.Send(outbox.Control, peerset.To(asked...), &wire.Message{WantShards: stream.Want(number)})
		s.Work.Pulls.Add(1)
		gap.Pulls, gap.AgainAt = gap.Pulls+1, alarm.Now+s.Peers.Farthest(asked)+overdue/4<<min(gap.Pulls, 6)
		alarm.Set(gap.AgainAt)
	}
}

// shardSources returns whom to ask for a part after so many tries. A nearby validator answers soonest, but only the
// leader is sure to have it. Once both have failed, one cut may hide both, so a few at all distances take
// the neighbour's turns.
func (s *Search) shardSources(pulls int, now time.Duration) []*peerset.Peer {
	sure, nearbyTurn := s.Peers.At(s.height.Leader()), 0
	if carrier := s.Rider.Via(); carrier != nil {
		// A rider's neighbours are most likely beyond the same cut, so its carrier comes first.
		sure, nearbyTurn = []*peerset.Peer{carrier}, 1
	}
	if pulls > 0 && pulls%2 == 0 {
		const oneInEachRegion = 3
		return s.Peers.Spread(oneInEachRegion, func(p *peerset.Peer) bool { return !slices.Contains(sure, p) })
	}
	if nearby := s.Peers.NextNearby(now); pulls == nearbyTurn && nearby != nil {
		return []*peerset.Peer{nearby}
	}
	return sure
}
