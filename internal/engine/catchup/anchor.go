package catchup

import (
	"errors"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

// A node that is behind its checkpoint passes through sets that may have withdrawn, and can sign
// anything at no cost. It takes no block on their word. It finds an anchor, which is a later header
// that liable validators signed or that the provider read while they were, and follows parent hashes down from there to its own head.

const (
	// maxLinked bounds the hashes held below an anchor. Peers have a snapshot far nearer than that.
	maxLinked = 1 << 16
)

// An anchor holds the proven hashes from a height down.
type anchor struct {
	top    uint64
	hashes []chain.Hash
}

func (a *anchor) hashAt(height uint64) (hash chain.Hash, known bool) {
	if height > a.top || a.top-height >= uint64(len(a.hashes)) {
		return hash, false
	}
	return a.hashes[a.top-height], true
}

// A trial judges one source's newest header as an anchor.
type trial struct {
	from   *source
	height uint64
	// record is its header, once that has come.
	record *blockstore.Record
	steps
}

// A belief is the verdict on the set last judged, which seldom changes.
type belief struct {
	set      chain.Hash
	believed bool
}

// Trust replaces the checkpoint with a newer one. A set that was believed on the old one's word is judged afresh.
func (s *Sync) Trust(checkpoint *light.Checkpoint) {
	s.config.Checkpoint, s.belief = checkpoint, belief{}
}

func (s *Sync) isBeforeCheckpoint(head *ledger.Head) bool {
	return s.config.Checkpoint != nil && head.NextProviderHeight < s.config.Checkpoint.ProviderHeight
}

// Doubts reports whether the set that signs the block after head may have nothing left to lose. The
// node must then take no vote or certificate for that block, sign nothing and not call itself caught up.
func (s *Sync) Doubts(head *ledger.Head) bool {
	if !s.isBeforeCheckpoint(head) {
		return false
	}
	set := head.NextSigners
	if s.belief.set != set.Hash() {
		s.belief = belief{set.Hash(), light.Covers(s.config.Checkpoint.Set, set)}
	}
	s.belief.believed = s.belief.believed || s.isLiable(head.NextProviderHeight, set)
	return !s.belief.believed
}

// PowerOf returns the power of a peer's keys in the newest set that the node knows.
func (s *Sync) PowerOf(head *ledger.Head, keys []chain.PublicKey) uint64 {
	set := head.NextSigners
	if s.isBeforeCheckpoint(head) {
		set = s.config.Checkpoint.Set
	}
	for _, key := range keys {
		if index, isMember := set.ByKey(key); isMember {
			return set.Members()[index].Power
		}
	}
	return 0
}

func (s *Sync) isLiable(providerHeight uint64, set *chain.Set) bool {
	return s.config.Liable != nil && s.config.Liable(providerHeight, set)
}

func (s *Sync) tip() light.Link {
	if s.config.Tip == nil {
		return light.Link{}
	}
	return s.config.Tip()
}

// vouch decides whether liable validators signed a header, or it is the tip. errNotYet leaves that open, and any other
// error is the fault of the source.
func (s *Sync) vouch(record *blockstore.Record, fetch light.Fetch) error {
	checkpoint, domain, header := s.config.Checkpoint, s.config.Domain, &record.CertifiedHeader
	if domain.Ledger == chain.ProviderID && header.Header.Height > checkpoint.ProviderHeight {
		return light.Reach(domain, checkpoint.ProviderHeight+1, checkpoint.Set, header, record.Signers, fetch)
	}
	if light.Overlaps(checkpoint.Set, record.Signers, &header.Certificate) || s.isLiable(header.Header.ProviderHeight, record.Signers) ||
		s.tip() == light.LinkOf(&header.Header) {
		return nil
	}
	s.asker.wakeBy(s.asker.now + pace.Moment)
	return errNotYet
}

// linkedHash returns the hash that the block after head must have, once an anchor has proven it.
func (s *Sync) linkedHash(head *ledger.Head) (hash chain.Hash, known bool) {
	if s.anchor.top <= head.Height {
		s.findAnchor(head)
	}
	a := &s.anchor
	for a.top > head.Height && len(a.hashes) < maxLinked {
		if hash, known = a.hashAt(head.Height + 1); known {
			break
		}
		lowest := len(a.hashes) - 1
		headers := s.askAncestors(light.Link{Height: a.top - uint64(lowest), Hash: a.hashes[lowest]})
		if headers == nil {
			break
		}
		for i := range headers {
			a.hashes = append(a.hashes, headers[i].Parent)
		}
	}
	return hash, known
}

// findAnchor tries the sources in turn, so that those on a false history cannot keep it from the others.
func (s *Sync) findAnchor(head *ledger.Head) {
	if s.trial == nil || s.asker.now >= s.trial.progressAt+pace.AnswerWait {
		s.nextTrial(head)
	}
	t := s.trial
	if t == nil {
		return
	}
	s.asker.wakeBy(t.progressAt + pace.AnswerWait)
	got := s.asker.ask(request{block: wire.WantBlock{Height: t.height, Part: wire.PartSigners}}, is(t.from))
	if got == nil {
		return
	}
	if t.record == nil {
		var err error
		if t.record, err = recordOf(head.Domain, got.message.Block); err != nil {
			s.trial = nil
			s.asker.reject(got)
			return
		}
	}
	switch err := s.vouch(t.record, s.fetchSteps(&t.steps, t.from)); {
	case err == nil:
		s.trial, s.anchor = nil, anchor{t.height, []chain.Hash{t.record.Certificate.Block}}
	case !errors.Is(err, errNotYet):
		s.trial = nil
		s.asker.reject(got)
	case s.tip().Height > head.Height && s.tip().Height < t.height:
		// The source may hold blocks that the provider never read, and for which nobody vouches any more.
		t.height, t.record = s.tip().Height, nil
		s.asker.wakeBy(s.asker.now)
	}
}

func (s *Sync) nextTrial(head *ledger.Head) {
	s.trial = nil
	var next *source
	for _, from := range s.asker.sources {
		if from.final > head.Height && (next == nil || from.trialAt < next.trialAt || from.trialAt == next.trialAt && from.weight > next.weight) {
			next = from
		}
	}
	switch now := s.asker.now; {
	case next == nil:
	case now < next.trialAt:
		s.asker.wakeBy(next.trialAt)
	default:
		next.trialAt = now + pace.AskEvery
		s.trial = &trial{from: next, height: next.final, steps: steps{progressAt: now}}
	}
}
