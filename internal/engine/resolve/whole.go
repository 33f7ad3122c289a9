package resolve

import (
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

// A fetch is the search for one block by its hash, and for its certificate if that is missing too.
type fetch struct {
	hash chain.Hash
	// isUrgent means that this validator leads the next height, and over a third of the power has committed the block. The
	// present leader and its helpers could otherwise keep it, or its certificate, from here until that turn was lost.
	isUrgent bool
	// lacksBlock is false if only the certificate is missing.
	lacksBlock bool
	// The next of so many tries is due at askAt. asked are those who have had their turn.
	tries int
	askAt time.Duration
	asked []*peerset.Peer
	// outsidersAsked counts the questions to peers without a seat.
	outsidersAsked int
}

// isPromising holds until a near peer and one from anywhere have both failed. The height may then have been decided
// for another block, which only a request by height would bring.
func (f *fetch) isPromising() bool { return f.lacksBlock && f.tries <= 2 }

// wanted returns the block that votes have named and the node needs, or a zero hash: the final one, the one that the next
// leader has seen committed, a pending lock's, or the lock's if that is to be proposed again.
func wanted(h *height.Height) (hash chain.Hash) {
	proposal := h.Round.Block.Proposal()
	switch final, pending, lock := h.Final(), h.PendingLock(), h.Lock(); {
	case final != nil:
		return final.Block
	case pending != nil:
		return pending.Block
	case lock != nil && (h.Leads() || proposal != nil && proposal.Lock != nil) && !h.Holds(lock.Block):
		return lock.Block
	default:
		return h.Committed.Block
	}
}

// byHash asks for the block that is wanted, one peer after another and ever more slowly. It reports whether it did.
func (s *Search) byHash(alarm *pace.Alarm) bool {
	h, f := s.height, &s.fetch
	hash := wanted(h)
	if hash == (chain.Hash{}) {
		f.lacksBlock = false
		return false
	}
	isUrgent := hash == h.Committed.Block
	if f.hash != hash || f.isUrgent != isUrgent {
		*f = fetch{hash: hash, isUrgent: isUrgent}
		f.askAt = alarm.Now + s.firstWait()
	}
	f.lacksBlock = !h.Holds(hash)
	lacksCertificate := isUrgent && h.Final() == nil
	if !f.lacksBlock && !lacksCertificate || !alarm.Reached(f.askAt) {
		return false
	}
	asked := s.nextHolders(alarm.Now)
	want := func(hash chain.Hash) {
		s.Out.Send(outbox.Control, peerset.To(asked...), &wire.Message{WantCandidate: &wire.WantCandidate{Height: h.Number, Hash: hash}})
	}
	if lacksCertificate {
		want(chain.Hash{})
	}
	if f.lacksBlock {
		want(hash)
	}
	// The others are in the next round by now, and give little time to a leader that was left out of the last blocks and stays silent.
	if isUrgent && f.lacksBlock && f.tries == 1 {
		s.Out.Send(outbox.Control, s.Peers.Everyone(), &wire.Message{Window: &wire.Window{Rate: s.Window.Offered()}})
	}
	f.tries++
	step, trip := s.Pace.Patience()/2, 2*s.Peers.Farthest(asked)
	if isUrgent {
		step, trip = s.Pace.Retry()/3, trip/2
	}
	f.askAt = alarm.Now + trip + step*time.Duration(min(f.tries, 16))
	alarm.Set(f.askAt)
	return true
}

// firstWait is the time that what is missing gets to come by itself.
func (s *Search) firstWait() time.Duration {
	switch h, f := s.height, &s.fetch; {
	// As a rule a validator that holds the block has the certificate a moment later.
	case f.isUrgent && h.Holds(f.hash):
		return s.Pace.Retry() / 2
	case !f.isUrgent && h.Round.Block.MayBecome(f.hash):
		return s.Pace.Patience()
	default:
		return 0
	}
}

// nextHolders returns whom to ask now. The next leader asks two at once, since either may not answer. At the
// first try, parts that may yet bring the block count as one of the two.
func (s *Search) nextHolders(now time.Duration) (next []*peerset.Peer) {
	f, count := &s.fetch, 1
	if mayCome := f.lacksBlock && f.tries == 0 && s.height.Round.Block.MayBecome(f.hash); f.isUrgent && !mayCome {
		count = 2
	}
	for range count {
		if p := s.nextHolder(now); p != nil {
			next, f.asked = append(next, p), append(f.asked, p)
		}
	}
	if len(next) > 0 {
		return next
	}
	// All who are known to hold it have had their turn. Before they get another, anyone else gets one.
	f.asked = nil
	if p := s.Peers.Next(func(*peerset.Peer) bool { return true }); p != nil {
		next = append(next, p)
	}
	// A ledger may stand still for a block whose voters have all been replaced by their standbys, and now only follow.
	if now > s.height.Due+pace.StalledAfter {
		next = append(next, s.nextOutsiders(next)...)
	}
	return next
}

// nextOutsiders takes the peers without a seat a few at a time. It keeps its own turn, since Peers.Next moves with every other question.
func (s *Search) nextOutsiders(except []*peerset.Peer) (few []*peerset.Peer) {
	const atOnce = 8
	all := slices.DeleteFunc(slices.Clone(s.Peers.All()), func(p *peerset.Peer) bool { return p.Seat >= 0 || slices.Contains(except, p) })
	for range min(atOnce, len(all)) {
		few = append(few, all[s.fetch.outsidersAsked%len(all)])
		s.fetch.outsidersAsked++
	}
	return few
}

// nextHolder returns a peer that should hold the block and has not been asked, or nil. The nearest answers soonest, but
// all who are near may be faulty or behind one cut. So every other try goes to one at any distance.
func (s *Search) nextHolder(now time.Duration) *peerset.Peer {
	h, f := s.height, &s.fetch
	certificate := h.Certified(f.hash)
	// A leader that has kept a part from this node would keep the whole too.
	withholds := func(p *peerset.Peer) bool { return p.Seat == h.Leader() && h.Round.Block.Stream().IsWithheld() }
	holds := func(p *peerset.Peer) bool {
		if p.Seat < 0 || slices.Contains(f.asked, p) || withholds(p) {
			return false
		}
		_, committed := h.Tally.Vote(h.Committed, p.Seat)
		return f.isUrgent && committed || certificate != nil && certificate.Has(p.Seat) || p.Claimed > h.Number
	}
	// A collector makes certificates of a block that it may lack itself. To ask it in vain would pass for a thin link.
	if teller := h.Teller; teller != nil && f.tries == 0 && !f.isUrgent && !withholds(teller) && (holds(teller) || !h.Round.Route.Collects(teller.Seat)) {
		return teller
	}
	if f.tries%2 == 0 {
		if p := s.Peers.NextNearest(func(p *peerset.Peer) bool { return holds(p) && s.Rider.Hears(p.Seat) && s.Peers.IsTrusted(p.Seat, now) }); p != nil {
			return p
		}
	}
	return s.Peers.Next(holds)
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
