package spread

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// Haste is how soon validators need a part.
type Haste uint8

// The degrees of haste.
const (
	// Early parts have time for two crossings, so all helpers share them.
	Early Haste = iota
	// Late parts go through helpers near the leader.
	Late
	// Last is what the votes wait for. Its shards are small, since a helper sends one to everyone in turn.
	Last
)

const (
	// A shard fits the first window of a connection that has been idle, under any congestion control.
	shardBytes     = 12 << 10
	lastShardBytes = 2700
	// More shards than this cost more in messages than their small size gains.
	mostLastShards = 16
	// leastSpare keeps a few dead helpers from stalling a small part.
	leastSpare = 2
	// leastHelpers is the fewest among whom some can fail and shards still pay.
	leastHelpers = 4
	// A leader sends a part whole if that takes it about a millisecond.
	wholeMembers    = 24
	wholeTotalBytes = 128 << 10
)

// A shape is how many shards a part has, and how many rebuild it. The zero shape is for a whole part.
type shape struct{ needed, total int }

func shapeOf(size, members int, helpers peerset.Helpers, haste Haste) shape {
	count := min(len(helpers.Seats), MaxParts)
	// Among near neighbours no window is small and no core is spare, so the fewest messages are best.
	if size == 0 || count < leastHelpers || members <= wholeMembers && size*members <= wholeTotalBytes || helpers.AllNearby && size <= shardBytes {
		return shape{}
	}
	needed := (size + shardBytes - 1) / shardBytes
	if haste == Last || needed < leastSpare {
		needed = max(needed, min((size+lastShardBytes-1)/lastShardBytes, mostLastShards))
	}
	if helpers.Wary {
		needed = min(needed, (count-1)/2)
		return shape{needed, min(2*needed+leastSpare, count)}
	}
	needed = min(needed, count*2/3)
	return shape{needed, min(needed+max((needed+2)/3, leastSpare), count)}
}

// A dealer remembers which helpers have had a shard, so that the next go to others.
type dealer struct{ early, late int }

// choose returns the seats that pass on a part's shards. Late parts take the nearest, and early ones
// start where those end.
func (d *dealer) choose(helpers peerset.Helpers, count int, haste Haste) []int {
	among, next, start := helpers.Seats, &d.early, helpers.Near
	if haste != Early {
		among, next, start = among[:max(helpers.Near, count)], &d.late, 0
	}
	seats := make([]int, count)
	for i := range seats {
		seats[i] = among[(start+*next+i)%len(among)]
	}
	*next += count
	return seats
}

// Deal hands send the letters that take the leader's next part to everyone, once that is signed. Without
// data, it is only a sign of life.
func (s *Stream) Deal(data []byte, helpers peerset.Helpers, haste Haste, now time.Duration, send func([]outbox.Letter)) error {
	shape := shapeOf(len(data), s.Peers.Members().Len(), helpers, haste)
	seats := s.dealer.choose(helpers, shape.total, haste)
	p, err := cut(&wire.BlockPart{Position: s.position, Number: uint8(len(s.parts))}, data, shape, seats)
	if err != nil {
		return err
	}
	in := s.put(p, now)
	in.taken, in.checked = true, true
	s.Sign(p.word.Unsigned(), func(signature chain.Signature) {
		p.word.Signature, in.signed = signature, true
		send(s.lettersOf(p, seats, now))
	})
	return nil
}

func (s *Stream) lettersOf(p *part, seats []int, now time.Duration) (letters []outbox.Letter) {
	if len(seats) == 0 {
		return []outbox.Letter{outbox.Block.Letter(s.Peers.Readers(-1, now), &wire.Message{Part: p.word}).Beside()}
	}
	for index, seat := range seats {
		m := p.shard(index)
		m.Shard.PassOn = true
		letter := outbox.Block.Letter(s.Peers.ToSeat(seat), m)
		// Meanwhile the leader of a large block has forwards to read.
		letter.InJob = p.size() > wholeTotalBytes
		letters = append(letters, letter)
	}
	return letters
}
