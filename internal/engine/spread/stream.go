// Package spread carries a block from its leader to every validator, as numbered parts.
//
// The leader tells everyone of each part, cuts it into Reed-Solomon shards, and sends each shard to one
// helper, which passes it on to all. The helpers are near the leader, so a shard crosses the world only
// once, and no message is large enough to wait for a TCP window. A node that lacks shards asks for them.
package spread

import (
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/job"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/trace"
	"harbor/internal/p2p/wire"
)

// MaxParts is how many parts a block may have.
const MaxParts = 255

// Config is what every round's stream works with.
type Config struct {
	Peers      *peerset.Set
	Pace       *pace.Pace
	Background job.Runner
	Work       *trace.Work
}

// A Stream is the parts of one round's block.
type Stream struct {
	Config
	position chain.Position
	leader   int
	// parts is by number, and nil where the leader's word has not come.
	parts []*inbound
	// bytes is the size of all parts, and passed that of the shards that this node has passed on.
	bytes, passed int
	dealer        dealer

	// HeardAt is when the leader's newest word came, or 0.
	HeardAt time.Duration
	// Pulls counts the requests for missing shards.
	Pulls int
}

type inbound struct {
	*part
	passedOn, taken bool
	// pullAt is when to ask for shards, unless one more comes first.
	pullAt time.Duration
	pulls  int
}

// New starts the stream of a round, whose leader has that seat.
func New(config Config, position chain.Position, leader int) *Stream {
	return &Stream{Config: config, position: position, leader: leader}
}

// Len returns how many parts there are, as far as is known.
func (s *Stream) Len() int { return len(s.parts) }

// Has reports whether the leader's word on a part has come.
func (s *Stream) Has(number uint8) bool { return s.part(number) != nil }

// pullAfter is longer than a busy helper needs to pass a shard on.
func (s *Stream) pullAfter() time.Duration { return s.Pace.Patience() * 2 / 3 }

// OnPart takes the leader's word on a part. Only the first for each number counts.
func (s *Stream) OnPart(word *wire.BlockPart, now time.Duration) error {
	p, err := expect(word)
	if err != nil || s.part(word.Number) != nil {
		return err
	}
	if s.bytes += p.size(); s.bytes > chain.MaxBodyBytes || word.Number >= MaxParts {
		return errors.New("a block's parts are over its limits")
	}
	s.put(&inbound{part: p, pullAt: now + s.pullAfter()})
	s.HeardAt = now
	return nil
}

func (s *Stream) part(number uint8) *inbound {
	if int(number) >= len(s.parts) {
		return nil
	}
	return s.parts[number]
}

func (s *Stream) put(in *inbound) {
	for len(s.parts) <= int(in.word.Number) {
		s.parts = append(s.parts, nil)
	}
	s.parts[in.word.Number] = in
}

// OnShard takes a shard, and passes it on if the leader asks. It reports false if the leader's word on
// its part has yet to come.
func (s *Stream) OnShard(shard *wire.Shard, from *peerset.Peer, now time.Duration) (known bool) {
	in := s.part(shard.Part)
	if in == nil {
		return false
	}
	s.Work.Shards.Add(1)
	passOn := shard.PassOn && !in.passedOn && from.Seat == s.leader && s.passed+len(shard.Data) <= s.duty()
	// A shard that does not fit blames nobody: the leader may have told its sender of other shards.
	held := in.held
	if in.short() == 0 && !passOn || !in.add(int(shard.Index), shard.Data) {
		return true
	}
	if in.pulls == 0 && in.held > held {
		in.pullAt = now + s.pullAfter()
	}
	if passOn {
		in.passedOn, shard.PassOn, s.passed = true, false, s.passed+len(shard.Data)
		others := s.Peers.Seats(func(seat int) bool { return seat != s.leader })
		s.Background(func() { others.SendBulk(&wire.Message{Shard: shard}) }, func() {})
	}
	return true
}

// duty bounds what a leader can make one helper send to everyone.
func (s *Stream) duty() int { return 64<<10 + 8*s.bytes/s.Peers.Members().Len() }

// TakeWhole returns a part that has become whole, with the work of rebuilding its bytes if it has any.
// The number is −1 if there is none.
func (s *Stream) TakeWhole() (number int, join func() ([]byte, error)) {
	for number, in := range s.parts {
		if in != nil && !in.taken && in.short() == 0 {
			if in.taken = true; in.size() == 0 {
				return number, nil
			}
			return number, in.joiner()
		}
	}
	return -1, nil
}

// IsWhole reports whether so many parts are all here.
func (s *Stream) IsWhole(parts int) bool {
	return parts <= len(s.parts) && !slices.ContainsFunc(s.parts[:parts], func(in *inbound) bool { return in == nil || in.short() > 0 })
}

// Pull asks for the shards that have not come. A nearby validator answers soonest, but only the
// leader is sure to have them, so the two take turns.
func (s *Stream) Pull(alarm *pace.Alarm) {
	for _, in := range s.parts {
		if in == nil || in.short() == 0 || !alarm.Reached(in.pullAt) {
			continue
		}
		want := &wire.WantShards{Position: s.position, Part: in.word.Number}
		for index, shard := range in.shards {
			if shard != nil {
				want.Held = append(want.Held, uint8(index))
			}
		}
		asked := s.Peers.At(s.leader)
		if in.pulls%2 == 0 {
			asked = nil
			if nearby := s.Peers.NextNearby(); nearby != nil {
				asked = append(asked, nearby)
			}
		}
		s.Peers.To(asked).Send(&wire.Message{WantShards: want})
		wait := s.pullAfter() / 4 << min(in.pulls, 6)
		for _, p := range asked {
			wait += s.Peers.Trip(p)
		}
		in.pulls, in.pullAt, s.Pulls = in.pulls+1, alarm.Now+wait, s.Pulls+1
		s.Work.Pulls.Add(1)
		alarm.Set(in.pullAt)
	}
}

// Serve answers a member's request for shards, and returns how many bytes that took.
func (s *Stream) Serve(want *wire.WantShards, to *peerset.Peer) (bytes int) {
	in := s.part(want.Part)
	// What is still queued for the peer may be the very shards that it misses.
	if in == nil || to.Seat < 0 || s.Peers.Queued(to) > 0 {
		return 0
	}
	short := int(in.word.Needed) - len(want.Held)
	for index, data := range in.shards {
		if short > 0 && data != nil && !slices.Contains(want.Held, uint8(index)) {
			s.Peers.SendBulk(to, &wire.Message{Shard: &wire.Shard{Position: s.position, Part: want.Part, Index: uint8(index), Data: data}})
			short, bytes = short-1, bytes+len(data)
		}
	}
	return bytes
}

// Repeat sends the leader's words again to a peer that may have missed them, and returns the bytes.
func (s *Stream) Repeat(to *peerset.Peer) (bytes int) {
	if s.leader != s.Peers.Self() || s.Peers.Queued(to) > 0 {
		return 0
	}
	for _, in := range s.parts {
		s.Peers.SendBulk(to, &wire.Message{Part: in.word})
		bytes += len(in.word.Whole)
	}
	return bytes
}
