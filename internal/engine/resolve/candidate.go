package resolve

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// A fetch is the search for a block that has a certificate here, but whose body never came.
type fetch struct {
	hash  chain.Hash
	at    time.Duration
	tries int
}

// wanted returns the block that the node needs and has only a certificate for: the final one, a pending lock's, or the
// lock's if that is to be proposed again.
func wanted(h *height.Height) (hash chain.Hash, lacks bool) {
	proposal := h.Round.Block.Proposal()
	certificate, again := cmp.Or(h.Final(), h.PendingLock()), proposal != nil && proposal.Lock != nil
	if certificate == nil && (again || h.Leads()) {
		certificate = h.Lock()
	}
	if certificate == nil {
		return hash, false
	}
	return certificate.Block, !h.Holds(certificate.Block)
}

// fetchCandidate asks for the block that is wanted, one peer after another.
func (s *Search) fetchCandidate(alarm *pace.Alarm) {
	h, f := s.height, &s.fetch
	hash, lacks := wanted(h)
	if !lacks {
		return
	}
	if f.hash != hash {
		if *f = (fetch{hash: hash}); h.Round.Block.MayBecome(hash) {
			f.at = alarm.Now + s.Pace.Patience()
		}
	}
	if !alarm.Reached(f.at) {
		return
	}
	certificate := h.Certified(hash)
	// Only the signers are sure to hold it, but they are the largest validators, and may be far or gone.
	p := s.Peers.NextNearby(alarm.Now)
	if f.tries == 0 && h.Teller != nil {
		p = h.Teller
	} else if f.tries%2 == 1 || p == nil {
		anyone := f.tries%4 == 3
		p = s.Peers.Next(func(p *peerset.Peer) bool { return anyone || p.Seat >= 0 && certificate.Has(p.Seat) })
	}
	f.tries++
	f.at = alarm.Now + s.Pace.Patience()/2*time.Duration(min(f.tries, 16))
	if p != nil {
		s.want(peerset.To(p), hash)
		f.at += 2 * s.Peers.Trip(p)
	}
	alarm.Set(f.at)
}

// want asks for a block or, with a zero hash, for the height's best certificate.
func (s *Search) want(from peerset.Audience, hash chain.Hash) {
	s.Out.Send(outbox.Control, from, &wire.Message{WantCandidate: &wire.WantCandidate{Height: s.height.Number, Hash: hash}})
}

// A succession is how the next height's leader gets this height's block and certificate without the present
// leader or its helpers. They could otherwise keep both from it until it had lost its turn.
//
// Every validator sends it its commit. Once those hold over a third, the block is one that a quorum has
// prepared, and the committers can be asked for it.
type succession struct {
	commit chain.Statement
	askAt  time.Duration
	asked  []int
}

// committersAsked is how many are asked at once, since any one of them may not answer.
const committersAsked = 2

// askCommitters asks for what the next leader lacks, the nearest first and each one once.
func (s *Search) askCommitters(alarm *pace.Alarm) {
	h, n := s.height, &s.succession
	if n.commit != h.Committed.Statement {
		*n = succession{commit: h.Committed.Statement, askAt: h.Committed.AskFrom}
	}
	if n.commit.Kind == 0 || h.Final() != nil && h.Holds(n.commit.Block) || !alarm.Reached(n.askAt) {
		return
	}
	seats := h.Schedule.Seats(0, func(seat int) bool {
		_, committed := h.Tally.Vote(n.commit, seat)
		return committed && seat != h.Self && s.Rider.Hears(seat) && !slices.Contains(n.asked, seat)
	})
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(s.Peers.TripTo(a), s.Peers.TripTo(b)) })
	var farthest time.Duration
	for _, seat := range seats[:min(len(seats), committersAsked)] {
		if h.Final() == nil {
			s.want(s.Peers.ToSeat(seat), chain.Hash{})
		}
		if !h.Holds(n.commit.Block) {
			s.want(s.Peers.ToSeat(seat), n.commit.Block)
		}
		n.asked, farthest = append(n.asked, seat), s.Peers.TripTo(seat)
	}
	n.askAt = alarm.Now + farthest + s.Pace.Retry()/3
	alarm.Set(n.askAt)
}

// OnCandidate returns a peer's block if the node lacks it and it has a certificate, here or at an honest validator.
// A quorum has run it, so it needs running here only once it is final.
func (s *Search) OnCandidate(sent *wire.Candidate) (*chain.Block, error) {
	h, hash := s.height, sent.Header.Hash()
	if h.Certified(hash) == nil && hash != h.Committed.Block || h.Blocks[hash] != nil {
		return nil, nil
	}
	body, fits := wire.ExpandBody(sent.Body, &sent.Header)
	if !fits {
		return nil, errors.New("a block's body is not the one that its header names")
	}
	return &chain.Block{Header: sent.Header, Body: body}, nil
}
