package carry

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// MostRiders is how many validators one carries.
const MostRiders = 16

// A Carrier is what a validator does for those who cannot hear all that it does.
type Carrier struct {
	Peers *peerset.Set
	Pace  *pace.Pace

	rides []*ride
	// A rider whose link has only just died asks about the round that has ended here.
	current, previous hearing
}

type ride struct {
	peer  *peerset.Peer
	hears []byte
	until time.Duration
}

// A hearing is the newest word of one round that came by its leader's own link, and who waits for one.
type hearing struct {
	position chain.Position
	leader   int
	newest   *wire.Brought
	bytes    int
	// holds reports whether others will believe newest. It is called only if somebody wants that.
	holds   func() bool
	seekers []seeker
	// votes counts those that each seat has had carried.
	votes map[int]int
}

type seeker struct {
	peer   *peerset.Peer
	wanted sign
}

// Enter starts a round.
func (c *Carrier) Enter(position chain.Position, leader int, now time.Duration) {
	c.previous, c.current = c.current, hearing{position: position, leader: leader, votes: map[int]int{}}
	c.rides = slices.DeleteFunc(c.rides, func(r *ride) bool { return now > r.until || !c.Peers.IsMember(r.peer) })
}

// HasRiders reports whether anyone is being carried.
func (c *Carrier) HasRiders() bool { return len(c.rides) > 0 }

// OnSeek answers a member that has not heard a round's leader, now or once this validator has.
func (c *Carrier) OnSeek(p *peerset.Peer, seek *wire.Seek, now time.Duration) []outbox.Letter {
	wanted := aPart
	if seek.Proposal {
		wanted = theProposal
	}
	for _, h := range []*hearing{&c.current, &c.previous} {
		if h.position != seek.Position || !c.hasRoomFor(p) {
			continue
		}
		if signOf(h.newest) >= wanted {
			return c.bring(h, []*peerset.Peer{p}, now)
		}
		h.seekers = append(slices.DeleteFunc(h.seekers, func(s seeker) bool { return s.peer.Seat == p.Seat }), seeker{p, wanted})
	}
	return nil
}

// OnWord takes a part or the proposal from the current leader's own link, and passes it on.
func (c *Carrier) OnWord(word *wire.Brought, bytes int, holds func() bool, now time.Duration) []outbox.Letter {
	h := &c.current
	if signOf(h.newest) == theProposal {
		if word.Proposal != nil {
			return nil
		}
		// The proposal has overtaken this part, and stays the answer to a Seek.
		h = &hearing{leader: h.leader}
	}
	h.newest, h.bytes, h.holds = word, bytes, holds
	to := c.deafTo(h.leader)
	h.seekers = slices.DeleteFunc(h.seekers, func(s seeker) bool {
		answered := signOf(word) >= s.wanted
		if answered && !slices.Contains(to, s.peer) {
			to = append(to, s.peer)
		}
		return answered
	})
	return c.bring(h, to, now)
}

// reaches reports whether a rider's votes would get to a leader from here. The last round's may have had a seat that is gone.
func (c *Carrier) reaches(leader int) bool {
	return leader >= c.Peers.Members().Len() || !c.Peers.IsPathBroken(leader)
}

func (c *Carrier) bring(h *hearing, to []*peerset.Peer, now time.Duration) []outbox.Letter {
	if len(to) == 0 || h.newest == nil || !c.reaches(h.leader) || !h.holds() {
		return nil
	}
	class := outbox.Vote
	if h.newest.Part != nil && len(h.newest.Part.Whole) > 0 {
		class = outbox.Block
	}
	return []outbox.Letter{class.Letter(c.paying(to, h.bytes, now), &wire.Message{Brought: h.newest})}
}

// OnRide takes a member's request to be carried. If the ride is new, it returns the current leader's word.
func (c *Carrier) OnRide(p *peerset.Peer, m *wire.Ride, now time.Duration) (isNew bool, _ []outbox.Letter) {
	before := len(c.rides)
	c.rides = slices.DeleteFunc(c.rides, func(r *ride) bool { return r.peer == p })
	if isNew = len(c.rides) == before; m.Ends || !c.hasRoomFor(p) {
		return false, nil
	}
	c.rides = append(c.rides, &ride{p, m.Hears, now + rideLasts*c.Pace.Period()})
	slices.SortStableFunc(c.rides, func(a, b *ride) int { return cmp.Compare(c.rank(a.peer), c.rank(b.peer)) })
	if c.rides = c.rides[:min(len(c.rides), MostRiders)]; !isNew {
		return false, nil
	}
	return true, c.bring(&c.current, []*peerset.Peer{p}, now)
}

// rank puts first the seats that follow this one. So faulty riders cannot fill every carrier: each
// validator comes first at others.
func (c *Carrier) rank(p *peerset.Peer) int {
	seats := c.Peers.Members().Len()
	return (p.Seat - c.Peers.Self() + seats) % seats
}

func (c *Carrier) hasRoomFor(p *peerset.Peer) bool {
	return len(c.rides) < MostRiders || c.rank(p) <= c.rank(c.rides[MostRiders-1].peer)
}

// votesARound covers a rider's prepare, commit and skip, and the repeats of its commit for new leaders.
const votesARound = 6

// TakesVote reports whether to carry one more vote of a member. The receivers charge the carrier for each,
// so faulty members must not be able to run up its debt. One that is no rider gets a skip a round.
func (c *Carrier) TakesVote(p *peerset.Peer, kind chain.Kind) bool {
	c.current.votes[p.Seat]++
	if slices.ContainsFunc(c.rides, func(r *ride) bool { return r.peer == p }) {
		return c.current.votes[p.Seat] <= votesARound
	}
	return kind == chain.KindSkip && c.current.votes[p.Seat] == 1
}

// Nobody is the seat of a message's sender when no rider has had it from there.
const Nobody = -1

func (c *Carrier) deafTo(seat int) (riders []*peerset.Peer) {
	for _, r := range c.rides {
		if r.peer.Seat != seat && (seat == Nobody || seat/8 >= len(r.hears) || r.hears[seat/8]>>(seat%8)&1 == 0) {
			riders = append(riders, r.peer)
		}
	}
	return riders
}

// For returns the riders that lack so many bytes which a seat has sent to everyone, and charges them.
func (c *Carrier) For(sender, bytes int, now time.Duration) peerset.Audience {
	return c.paying(c.deafTo(sender), bytes, now)
}

// paying leaves out those who have had their allowance, which is that for what they could ask for anyway.
func (c *Carrier) paying(peers []*peerset.Peer, bytes int, now time.Duration) peerset.Audience {
	return peerset.To(slices.DeleteFunc(peers, func(p *peerset.Peer) bool {
		return !c.Peers.Serve(p, now, func() int { return bytes })
	})...)
}
