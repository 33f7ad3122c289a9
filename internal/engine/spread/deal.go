package spread

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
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
	// Only is a last part that holds a whole block. Its shards are twice as large, and grow further if that keeps all its helpers near.
	Only
)

const (
	// A shard fits the first window of a connection that has been idle, under any congestion control.
	largestShard = 12 << 10
	// A part that would need over manyShards of those is of a ledger whose connections are never idle. Its shards grow, up to bulkShard.
	manyShards, bulkShard = 20, 48 << 10
	lastShardBytes        = 2700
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

// neededPerSpare is by haste. Bytes are what a busy ledger is short of, and an early part has time to be asked for.
var neededPerSpare = [...]int{Early: 6, Late: 4, Last: 3, Only: 3}

// A shape is how many shards a part has, and how many rebuild it. The zero shape is for a whole part.
type shape struct{ needed, total int }

func shapeOf(size, shardBytes, members int, helpers peerset.Helpers, haste Haste) shape {
	count := min(len(helpers.Seats), MaxParts)
	// Among near neighbours no window is small and no core is spare, so the fewest messages are best.
	if size == 0 || count < leastHelpers || members <= wholeMembers && size*members <= wholeTotalBytes || helpers.AllNearby && size <= min(shardBytes, largestShard) {
		return shape{}
	}
	isBulk := size > manyShards*largestShard && haste == Early
	if isBulk {
		shardBytes = min(shardBytes, (size+manyShards-1)/manyShards)
	} else {
		shardBytes = min(shardBytes, largestShard)
	}
	fewest := (size + shardBytes - 1) / shardBytes
	if helpers.Wary {
		needed := min(max(fewest, leastSpare), (count-1)/2)
		spare := needed
		// A busy ledger cannot double its bytes, and its many parts soon show who withholds.
		if isBulk {
			spare = needed / 2
		}
		return shape{needed, min(needed+spare+leastSpare, count)}
	}
	needed := fewest
	if haste >= Last || needed < leastSpare {
		needed = max(needed, min((size+lastShardBytes-1)/lastShardBytes, mostLastShards))
	}
	if haste == Only {
		needed = max(fewest, min((needed+1)/2, helpers.Near*3/4, helpers.Near-leastSpare))
	}
	needed = min(needed, count*2/3)
	spare := (needed + neededPerSpare[haste] - 1) / neededPerSpare[haste]
	return shape{needed, min(needed+max(spare, leastSpare), count)}
}

// A dealer remembers which helpers have had a shard, so that the next go to others.
type dealer struct {
	early, late int
	// freeAt is when each seat should have passed on all that it was dealt.
	freeAt map[int]time.Duration
	// watched are the parts whose helpers may yet turn out to be cut off.
	watched []*handout
}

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

// relieve returns the chosen seats unless one of them is still sending, and otherwise those that will be free first.
// On a slow link the queue at a near helper is longer than the way to a far one.
func (d *dealer) relieve(chosen []int, helpers peerset.Helpers, now time.Duration) []int {
	freeAt := func(seat int) time.Duration { return max(d.freeAt[seat], now) }
	if slices.ContainsFunc(chosen, func(seat int) bool { return freeAt(seat) > now+peer.Nearby }) {
		chosen = slices.SortedStableFunc(slices.Values(helpers.Seats), func(a, b int) int { return cmp.Compare(freeAt(a), freeAt(b)) })[:len(chosen)]
	}
	return chosen
}

// draw is for a wary leader. It passes over those who have too much to send already, so the largest carry what they can, and no more.
func (d *dealer) draw(helpers peerset.Helpers, count int, freeBy time.Duration) []int {
	free := slices.DeleteFunc(slices.Clone(helpers.Seats), func(seat int) bool { return d.freeAt[seat] > freeBy })
	if len(free) >= count {
		helpers.Seats = free
	}
	return helpers.Draw(count)
}

// burden takes seats that each need so long to pass on a new shard.
func (d *dealer) burden(seats []int, fanOut, now time.Duration) {
	if d.freeAt == nil {
		d.freeAt = map[int]time.Duration{}
	}
	for _, seat := range seats {
		d.freeAt[seat] = max(d.freeAt[seat], now) + fanOut
	}
}

// leavingIn returns how many bytes leave this node in one of so many parts of the period.
func (s *Stream) leavingIn(parts float64) int {
	const sample = 64 << 10
	return int(sample * s.Pace.Period().Seconds() / parts / max(s.Sending(sample), time.Microsecond).Seconds())
}

// shardBytes is as much as a helper can send to everyone in a sixth of the period.
func (s *Stream) shardBytes() int {
	return min(max(s.leavingIn(6)/s.Peers.Members().Len(), lastShardBytes), bulkShard)
}

// PartBytes is the most that a part should hold on a slow link. Helpers can start only once a part has left the leader,
// and each small shard bears the names of all the others.
func (s *Stream) PartBytes() int {
	bytes := s.leavingIn(16)
	if shard := s.shardBytes(); shard < largestShard {
		return min(bytes, mostLastShards*shard)
	}
	return bytes
}

// FanOut is how long a helper needs to send a shard of this stream to everyone.
func (s *Stream) FanOut() time.Duration {
	return max(s.leastFanOut(), s.Sending(s.largestShard*s.Peers.Members().Len()))
}

func (s *Stream) leastFanOut() time.Duration {
	return s.Sending(min(s.shardBytes(), largestShard) * s.Peers.Members().Len())
}

// A Hand is a part that its leader is about to deal.
type Hand struct {
	// Encode returns its bytes, or nil for a sign of life. It may be called on any goroutine.
	Encode func() []byte
	// TxBytes is the size of its transactions.
	TxBytes int
	Helpers peerset.Helpers
	Haste   Haste
	// IsAhead is as in a wire.BlockPart.
	IsAhead bool
}

// cutAtOnce takes about as long to encode and cut as a job takes to start and end on a busy machine.
const cutAtOnce = 32 << 10

// Deal numbers the leader's next part, and hands send the letters that take it to everyone, once it is cut and signed.
// Large parts are cut side by side, so a small one may leave before them.
func (s *Stream) Deal(hand Hand, send func([]outbox.Letter)) {
	if s.hasLostHelpers {
		hand.Helpers = s.reachable(hand.Helpers)
	}
	word := &wire.BlockPart{Position: s.position, Number: uint8(len(s.parts)), IsAhead: hand.IsAhead}
	s.Expect(len(s.parts)+1, s.Uptime())
	s.parts[word.Number].taken = true
	shardBytes, members := s.shardBytes(), s.Peers.Members().Len()
	var p *part
	var err error
	work := func() {
		data := hand.Encode()
		p, err = cut(word, data, shapeOf(len(data), shardBytes, members, hand.Helpers, hand.Haste))
	}
	done := func() {
		if err != nil {
			s.Fail(fmt.Errorf("cutting block %d: %w", s.position.Height, err))
			return
		}
		s.handOut(p, hand, send)
		s.cutting--
		s.AfterCuts(s.afterCuts)
	}
	s.cutting++
	if hand.TxBytes > cutAtOnce {
		s.Beside(work, done)
		return
	}
	work()
	done()
}

// AfterCuts calls then, if that is set, once every part that has been dealt is on its way to the signer.
func (s *Stream) AfterCuts(then func()) {
	s.afterCuts = then
	if s.cutting == 0 && then != nil {
		s.afterCuts = nil
		then()
	}
}

func (s *Stream) handOut(p *part, hand Hand, send func([]outbox.Letter)) {
	now := s.Uptime()
	var seats []int
	if hand.Helpers.Wary {
		seats = s.dealer.draw(hand.Helpers, len(p.shards), now+s.Pace.Retry()/3)
	} else {
		seats = s.dealer.relieve(s.dealer.choose(hand.Helpers, len(p.shards), hand.Haste), hand.Helpers, now)
	}
	s.dealer.burden(seats, s.Sending(p.shardBytes()*s.Peers.Members().Len()), now)
	p.assign(seats)
	in := s.put(p, now)
	in.checked = true
	s.Sign(p.word.Unsigned(), func(signature chain.Signature) {
		p.word.Signature, in.signed = signature, true
		send(s.lettersOf(p, seats, now))
		s.watch(p, seats, hand.Helpers, now)
	})
}

func (s *Stream) lettersOf(p *part, seats []int, now time.Duration) (letters []outbox.Letter) {
	if len(seats) == 0 {
		return []outbox.Letter{outbox.Block.Letter(s.Peers.Readers(-1, now), &wire.Message{Part: p.word}).Beside()}
	}
	for index, seat := range seats {
		// The set may have shrunk while the word was being signed.
		if seat < s.Peers.Members().Len() {
			letters = append(letters, s.letterToHelper(p, index, seat))
		}
	}
	return letters
}

func (s *Stream) letterToHelper(p *part, index, seat int) outbox.Letter {
	m := p.shard(index)
	m.Shard.PassOn = true
	letter := outbox.Block.Letter(s.Peers.ToSeat(seat), m)
	// Meanwhile the leader of a large block has forwards to read.
	letter.InJob = p.size() > wholeTotalBytes
	return letter
}
