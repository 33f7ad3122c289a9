package spread

import (
	"slices"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// A Review learns which helpers do their chores. It gives every shard its time, though the round may end sooner, since a
// helper that is distant or busy must not pass for one that withholds.
type Review struct {
	// streams are the newest of others' rounds, oldest first.
	streams []*Stream
}

// mostReviewed leaves out those quick blocks that are soon overtaken by many.
const mostReviewed = 4

// Add takes the stream of a round that has begun.
func (r *Review) Add(s *Stream) {
	if !s.isOwn && len(r.streams) < mostReviewed {
		r.streams = append(r.streams, s)
	}
}

// OnLateShard takes a shard of a round that has ended.
func (r *Review) OnLateShard(shard *wire.Shard, from *peerset.Peer, now time.Duration) {
	for _, s := range r.streams {
		if in := s.part(shard.Of.Number); in != nil && s.position == shard.Of.Position && now <= s.ripeAt(in) {
			in.noteBringer(shard.Index, from)
		}
	}
}

// Advance judges the helpers of the parts that have had their time. It is not for a round that is still streaming.
func (r *Review) Advance(now time.Duration) {
	r.streams = slices.DeleteFunc(r.streams, func(s *Stream) bool { return s.review(now) })
}

// Forget drops what a node has seen that is behind, and so has not read its links in time.
func (r *Review) Forget() { r.streams = nil }

func (s *Stream) ripeAt(in *inbound) time.Duration {
	return in.knownAt + pace.LongestTrip + s.Pace.Retry() + 2*s.FanOut()
}

// review reports whether no part is left to judge.
func (s *Stream) review(now time.Duration) (isDone bool) {
	isDone = true
	for _, in := range s.parts {
		switch {
		case in.isReviewed || len(in.brought) == 0:
		case now <= s.ripeAt(in):
			isDone = false
		default:
			in.isReviewed = true
			s.Peers.Judge(s.choresOf(in), now)
		}
	}
	return isDone
}

// choresOf names no miss on a slow link. A helper may well be still sending there, and to doubt it would leave more shards to fewer.
func (s *Stream) choresOf(in *inbound) (chores []peerset.Chore) {
	var all, small tally
	for index, brought := range in.brought {
		helper := in.word.Shards[index].Helper
		if int(helper) == s.Peers.Self() || !brought && !s.hasQuickLink() {
			continue
		}
		all.add(brought)
		if !s.Peers.IsLarge(int(helper)) {
			small.add(brought)
		}
		// A faulty leader could otherwise clear its friends with one block of many parts.
		if !brought || !s.credited[helper] {
			chores = append(chores, peerset.Chore{Seat: int(helper), Done: brought, LeaderPower: s.leaderPower})
		}
		s.credited[helper] = s.credited[helper] || brought
	}
	// A wary leader's part may have come whole all the same. It must stay wary while the small validators could not do without the large.
	isStarved := all.starves() || small.starves() || small.missed > 0 && small.missed == small.given
	for i := range chores {
		chores[i].Starved = isStarved
	}
	return chores
}

type tally struct{ given, missed int }

func (t *tally) add(brought bool) {
	t.given++
	if !brought {
		t.missed++
	}
}

func (t tally) starves() bool { return t.missed > max(t.given/4, leastSpare) }
