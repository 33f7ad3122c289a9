// Package carry is the way round a cut. A validator whose path to a round's leader is broken asks a few peers
// who has heard it, and rides with the first to show the leader's signed word. That carrier passes on the parts,
// proposals and certificates that the rider would miss, and takes its votes and transactions the other way.
//
// All that is carried is signed by its author, and checked at each step. So a carrier can only delay, and
// one that does is left for another. A Status is never carried.
package carry

import (
	"math"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/trace"
	"harbor/internal/p2p/wire"
)

const (
	// rideLasts is for how many periods a ride outlasts the need for it, so that the next leader beyond
	// the same cut costs no search.
	rideLasts = 16
	// mostCarriers reach nearly every leader when links are cut at random.
	mostCarriers = 3
	// AskedAtOnce peers, spread by distance, include one in each region.
	AskedAtOnce = 4
)

// A sign is how much of a leader has been heard in its round. Each part counts for one more than the last.
type sign uint16

const (
	nothing     sign = 0
	aPart       sign = 1
	theProposal sign = math.MaxUint16
)

func signOf(word *wire.Brought) sign {
	switch {
	case word == nil:
		return nothing
	case word.Proposal != nil:
		return theProposal
	default:
		return aPart + sign(word.Part.Number)
	}
}

// A Rider is a validator's way to those whom its own links do not reach.
type Rider struct {
	Peers *peerset.Set
	Pace  *pace.Pace
	Work  *trace.Work

	// carriers has the one that was last needed first.
	carriers []*carrier
	// since is when the newest cut was found. Only a link that has spoken since is known to work.
	since time.Duration
	// lostTrip is the round trip of the link whose stall began a ride.
	lostTrip time.Duration
	// Until cutUntil, a validator without a link may well be alive.
	cutUntil time.Duration
	// isCutConfirmed means that this rests on more than one round. A region that fails outright looks like a cut in the
	// round in which it does, and each of its leaders would then be waited for in vain.
	isCutConfirmed bool
	// silent are the leaders of whom no word came in their last turn during a cut, and doubted the carriers that failed.
	silent, doubted []chain.PublicKey
	search          search
}

type carrier struct {
	*peerset.Peer
	// neededUntil is 0 until it has brought a leader who was not heard in its whole round.
	neededUntil time.Duration
	// isGuess means that it was chosen by its distance, and has brought no news of a leader yet.
	isGuess bool
}

// A search is one round's attempt to hear its leader.
type search struct {
	position  chain.Position
	leader    int
	leaderKey chain.PublicKey
	begunAt   time.Duration
	// direct is what the leader's own link has given, brought what carriers have, and trusted what
	// those have that are not doubted.
	direct, brought, trusted sign
	via                      *carrier
	// asked has what each peer was last asked for. An answer to an earlier question is as welcome as any.
	asked map[*peerset.Peer]sign
	// wanted has been asked for in so many waves. The next is due at againAt.
	wanted  sign
	waves   int
	againAt time.Duration
	// soughtAt is when the first wave should have reached all who were asked, or 0.
	soughtAt time.Duration
	// isUnheard means that the path to the leader is broken. That is looked at again from checkAt.
	isUnheard bool
	checkAt   time.Duration
	// The paths to other seats are next looked at from foreseeAt, unless one was found broken.
	foreseeAt   time.Duration
	hasForeseen bool
	// isOverdue means that the leader owes a word, and wasLate that such a word has then come after all. followsLate is
	// wasLate of the round before.
	isOverdue, wasLate, followsLate bool
}

// relied is how much of the leader has come by a link that also works the other way.
func (s *search) relied() sign {
	if s.isUnheard {
		return nothing
	}
	return s.direct
}

// Enter starts a round, and returns the letters that renew or end the rides.
func (r *Rider) Enter(position chain.Position, leader int, now time.Duration) (letters []outbox.Letter) {
	s, wasSkipped := &r.search, position.Height == r.search.position.Height
	switch keepsLeading := r.Pace.Gap() > 0 && position.Round == 0 && r.keyOf(leader) == s.leaderKey; {
	case r.Via() == nil:
	case keepsLeading || s.relied() != nothing:
		// A block may be final before TCP has sent one lost word again. Only a leader that stays out of reach proves a cut.
		s.via.neededUntil = max(s.via.neededUntil, now+r.Pace.Period())
	case wasSkipped && r.isLinked(s.leaderKey):
		// What was brought may have been its last word.
		s.via.neededUntil = now + rideLasts*r.Pace.Period()
	default:
		s.via.neededUntil = now + rideLasts*r.Pace.Period()
		r.cutUntil, r.isCutConfirmed = s.via.neededUntil, now < r.cutUntil || !r.isLinked(s.leaderKey)
	}
	wasSilent := wasSkipped && max(s.direct, s.brought) == nothing
	if wasSilent && s.isUnheard && !r.isCutConfirmed {
		r.cutUntil = 0
	}
	if !r.SeesCut(now) {
		r.silent = nil
	} else if wasSilent {
		r.silent = remember(r.silent, s.leaderKey)
	}
	*s = search{
		position: position, leader: leader, leaderKey: r.keyOf(leader), begunAt: now, asked: map[*peerset.Peer]sign{},
		followsLate: s.wasLate,
	}
	letters = r.leave(func(c *carrier) bool { return now >= c.neededUntil || !r.Peers.IsMember(c.Peer) })
	if len(r.carriers) == 0 {
		return letters
	}
	return append(letters, outbox.Control.Letter(r.Carriers(), r.ride()))
}

// remember adds a key to a list that keeps the newest.
func remember(keys []chain.PublicKey, key chain.PublicKey) []chain.PublicKey {
	keys = forget(keys, key)
	return append(keys[max(len(keys)+1-chain.MaxValidators, 0):], key)
}

func forget(keys []chain.PublicKey, key chain.PublicKey) []chain.PublicKey {
	return slices.DeleteFunc(keys, func(other chain.PublicKey) bool { return other == key })
}

func (r *Rider) keyOf(seat int) chain.PublicKey { return r.Peers.Members().Members()[seat].Key }

func (r *Rider) isLinked(key chain.PublicKey) bool {
	return len(r.Peers.Holders([]chain.PublicKey{key}, nil)) > 0
}

func (r *Rider) ride() *wire.Message {
	seats := r.Peers.Members().Len()
	m := &wire.Ride{Position: r.search.position, Hears: make([]byte, (seats+7)/8)}
	for seat := range seats {
		if r.Hears(seat) {
			m.Hears[seat/8] |= 1 << (seat % 8)
		}
	}
	return &wire.Message{Ride: m}
}

func (r *Rider) leave(unwanted func(*carrier) bool) (letters []outbox.Letter) {
	r.carriers = slices.DeleteFunc(r.carriers, func(c *carrier) bool {
		leaves := unwanted(c)
		if leaves {
			letters = append(letters, outbox.Control.Letter(peerset.To(c.Peer), &wire.Message{Ride: &wire.Ride{Ends: true}}))
		}
		return leaves
	})
	return letters
}

// Alight ends every ride.
func (r *Rider) Alight() []outbox.Letter {
	r.search.via = nil
	return r.leave(func(*carrier) bool { return true })
}

// Doubt takes the news that the round has gone badly for this validator. Its carrier, if it had one, is kept
// only until another answers. The fault may be the leader's, so that costs the carrier nothing else.
func (r *Rider) Doubt() {
	if via := r.Via(); via != nil {
		r.doubted = remember(r.doubted, via.Keys[0])
	}
}

// Heard takes a part or the proposal from the leader's own link.
func (r *Rider) Heard(word *wire.Brought) {
	s := &r.search
	s.wasLate = s.wasLate || s.isOverdue
	s.direct, r.silent = max(s.direct, signOf(word)), forget(r.silent, s.leaderKey)
}

// Expects reports whether a peer has been asked for the leader's word. No other may offer itself.
func (r *Rider) Expects(p *peerset.Peer) bool {
	return r.carrierOf(p) != nil || r.search.asked[p] != nothing
}

func (r *Rider) carrierOf(p *peerset.Peer) *carrier {
	if at := slices.IndexFunc(r.carriers, func(c *carrier) bool { return c.Peer == p }); at >= 0 {
		return r.carriers[at]
	}
	return nil
}

// OnBrought takes a genuine word of the leader that a peer has brought. If that is news, the peer is the
// round's carrier, and changes reports whether it has only now become so.
func (r *Rider) OnBrought(p *peerset.Peer, word *wire.Brought, now time.Duration) (changes bool, letters []outbox.Letter) {
	s := &r.search
	c, last, isDoubted := r.carrierOf(p), r.Toward(s.leader), r.isDoubted(p)
	isFirst := s.via == nil
	isUnproven := len(r.carriers) == 0 || r.IsGuessing()
	boards, isNewCut := c == nil, isUnproven && len(r.Peers.At(s.leader)) > 0 || s.wanted != nothing && r.Hears(s.leader)
	if signOf(word) <= max(s.relied(), s.trusted) || isDoubted && signOf(word) <= s.brought {
		return false, nil
	}
	if !isDoubted {
		s.trusted = signOf(word)
		letters = r.leave(func(c *carrier) bool { return c == s.via && r.isDoubted(c.Peer) })
	}
	if boards {
		c = &carrier{Peer: p}
	}
	if c.isGuess = false; isNewCut {
		r.since = now
	}
	s.via, s.brought, r.silent = c, max(s.brought, signOf(word)), forget(r.silent, s.leaderKey)
	r.carriers = slices.Insert(slices.DeleteFunc(r.carriers, func(other *carrier) bool { return other == c }), 0, c)
	if boards || isNewCut || isFirst && s.wanted != nothing {
		letters = append(letters, outbox.Control.Letter(r.Carriers(), r.ride()))
	}
	if len(r.carriers) > mostCarriers {
		oldest := r.carriers[mostCarriers]
		letters = append(letters, r.leave(func(c *carrier) bool { return c == oldest })...)
	}
	return last != p, letters
}

// Vouch takes a fresh vote that a carrier has brought. Unless its signer has a link, that proves a cut.
func (r *Rider) Vouch(seat int, now time.Duration) {
	if r.silent = forget(r.silent, r.keyOf(seat)); seat != r.Peers.Self() && len(r.Peers.At(seat)) == 0 {
		r.cutUntil, r.isCutConfirmed = now+rideLasts*r.Pace.Period(), true
	}
}

// isDoubted holds for the carriers that failed last, up to a third of the seats.
func (r *Rider) isDoubted(p *peerset.Peer) bool {
	return slices.Contains(r.doubted[max(len(r.doubted)-r.Peers.Members().Len()/3, 0):], p.Keys[0])
}

// Via returns the carrier on which this validator relies for the round's leader, or nil.
func (r *Rider) Via() *peerset.Peer {
	if s := &r.search; s.via != nil && s.brought > s.relied() {
		return s.via.Peer
	}
	return nil
}

// Newest returns the carrier that was last needed, or nil.
func (r *Rider) Newest() *peerset.Peer {
	if len(r.carriers) == 0 {
		return nil
	}
	return r.carriers[0].Peer
}

// Carriers returns all of this validator's.
func (r *Rider) Carriers() (all peerset.Audience) {
	for _, c := range r.carriers {
		all = append(all, c.ID)
	}
	return all
}

// Hears reports whether there is a link to a seat and, during a ride, whether that is known to work.
func (r *Rider) Hears(seat int) bool {
	return seat == r.Peers.Self() || len(r.carriers) == 0 && len(r.Peers.At(seat)) > 0 || r.isOnThisSide(seat) && !r.Peers.IsPathBroken(seat)
}

// isOnThisSide reports whether a seat's link has spoken since the newest cut was found.
func (r *Rider) isOnThisSide(seat int) bool {
	return slices.ContainsFunc(r.Peers.At(seat), func(p *peerset.Peer) bool { return p.HeardAt >= r.since || r.isSpared(p) })
}

func (r *Rider) isBeyond(seat int) bool {
	return !r.isOnThisSide(seat) || seat == r.search.leader && r.Via() != nil
}

// Toward returns the carrier for what a seat may not get by its own link, or nil.
func (r *Rider) Toward(seat int) *peerset.Peer {
	if len(r.carriers) == 0 || r.Hears(seat) {
		return nil
	}
	return r.carriers[0].Peer
}

// TripTo returns the round trip to a seat. What lies beyond a carrier is not measured, and is taken to be far.
func (r *Rider) TripTo(seat int) time.Duration {
	switch via := r.Toward(seat); {
	case seat == r.Peers.Self() || via == nil && len(r.Peers.At(seat)) > 0:
		return r.Peers.TripTo(seat)
	case via == nil:
		return pace.LongestTrip / 2
	default:
		return min(max(r.Peers.Trip(via)+pace.LongestTrip/3, r.Peers.TripTo(seat)), pace.LongestTrip)
	}
}

// SeesCut reports whether some validator has lately been alive and out of this one's hearing.
func (r *Rider) SeesCut(now time.Duration) bool { return now < r.cutUntil || r.Via() != nil }

// Presence is the peers', but for this: beyond a cut, neither silence nor the lack of a link shows that a
// validator has gone, until its own turn has passed without a word.
func (r *Rider) Presence(seat int, now time.Duration) (_ consensus.Presence, quietSince time.Duration) {
	if r.SeesCut(now) && r.isBeyond(seat) && !slices.Contains(r.silent, r.keyOf(seat)) && !r.Peers.Trails(seat) {
		return consensus.Present, 0
	}
	return r.Peers.Presence(seat)
}

// IsUnheard reports whether the path to the round's leader was broken when it was last looked at.
func (r *Rider) IsUnheard() bool { return r.search.isUnheard }

// SoughtAt returns when some peers in every region had been asked for the round's leader, or 0 if none has.
func (r *Rider) SoughtAt() time.Duration { return r.search.soughtAt }

// MayLead reports whether a seat's turn would be waited for.
func (r *Rider) MayLead(seat int, now time.Duration) bool {
	presence, _ := r.Presence(seat, now)
	return presence == consensus.Present
}
