package spread

import (
	"time"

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
	// A leader sends a part whole if that takes one packet each, or about a millisecond in all.
	packetBytes     = 1200
	wholeTotalBytes = 128 << 10
)

// A shape is how many shards a part has, and how many rebuild it. The zero shape is for a whole part.
type shape struct{ needed, total int }

func shapeOf(size, helpers, members int, haste Haste) shape {
	if size <= packetBytes || size*members <= wholeTotalBytes || helpers < leastHelpers || size <= shardBytes && haste != Last {
		return shape{}
	}
	needed := (size + shardBytes - 1) / shardBytes
	if haste == Last {
		needed = max(needed, min((size+lastShardBytes-1)/lastShardBytes, mostLastShards))
	}
	helpers = min(helpers, MaxParts)
	needed = min(needed, helpers*2/3)
	return shape{needed, min(needed+max((needed+2)/3, leastSpare), helpers)}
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

// Deal sends the leader's next part to everyone, and returns its number. Without data, it is only a
// sign of life.
func (s *Stream) Deal(data []byte, helpers peerset.Helpers, haste Haste, now time.Duration) (number int, err error) {
	number = len(s.parts)
	shape := shapeOf(len(data), len(helpers.Seats), s.Peers.Members().Len(), haste)
	p, err := cut(&wire.BlockPart{Position: s.position, Number: uint8(number)}, data, shape)
	if err != nil {
		return 0, err
	}
	s.put(&inbound{part: p, taken: true})
	s.HeardAt = now
	word, helps := &wire.Message{Part: p.word}, make([]bool, s.Peers.Members().Len())
	// Helpers come first, since everyone else waits for them too.
	for index, seat := range s.dealer.choose(helpers, shape.total, haste) {
		helps[seat] = true
		helper := s.Peers.To(s.Peers.At(seat))
		helper.SendBulk(word)
		helper.SendBulk(&wire.Message{Shard: &wire.Shard{
			Position: s.position, Part: uint8(number), Index: uint8(index), PassOn: true, Data: p.shards[index],
		}})
	}
	others := s.Peers.Seats(func(seat int) bool { return !helps[seat] })
	s.Background(func() { others.SendBulk(word) }, func() {})
	return number, nil
}
