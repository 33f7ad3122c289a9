package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/snapshot"
	"harbor/light"
)

// A restore fetches one snapshot: first its block, then its manifest, then its chunks.
type restore struct {
	height uint64
	steps
	// record is set once the block is trusted.
	record *blockstore.Record
	// helpers are the sources asked for the manifest, and later those that gave the chosen one.
	helpers  []*source
	chunks   *snapshot.Restore
	download *download
	// loggedAt is when the operator was last told.
	loggedAt time.Duration
}

const (
	maxHelpers  = 8
	chunkWindow = 16
	// stuckAfter is how long blocks may fail to come before any later snapshot will do, and how
	// long a snapshot may fail to come before another is tried.
	stuckAfter = 5 * time.Second
	// giveUpEvery spaces the restores that end because their snapshot was dropped. Each new one may
	// check again all that has been fetched, and a peer can withdraw and renew an offer at will.
	giveUpEvery = 2 * time.Second
	// blocksWait is how long chunks have the links to themselves. It runs once until a snapshot is
	// whole, so a peer that offers snapshots and never delivers cannot keep blocks from coming.
	blocksWait = 10 * time.Second
	logEvery   = 5 * time.Second
)

func (r *restore) close() error {
	if r == nil || r.download == nil {
		return nil
	}
	return r.download.close()
}

// loseHelpers stops waiting for those who have dropped the snapshot, and reports whether none is left.
// One whose answer has come stays, since that may be the last chunk.
func (r *restore) loseHelpers(a *asker) (all bool) {
	holds := holdsSnapshot(r.height)
	if len(r.helpers) == 0 {
		return !slices.ContainsFunc(a.sources, holds)
	}
	r.helpers = slices.DeleteFunc(r.helpers, func(helper *source) bool { return !holds(helper) && !a.hasChunkFrom(helper) })
	return len(r.helpers) == 0
}

// advanceRestore moves a restore on, starting one if it is called for. restoring means that the
// snapshot should soon be whole, so that fetching blocks meanwhile would be a waste.
func (s *Sync) advanceRestore(head *ledger.Head, now time.Duration) (found Found, restoring bool, err error) {
	if r := s.restore; r != nil && (r.height <= head.Height || now >= r.progressAt+stuckAfter) {
		for _, from := range s.asker.sources {
			if slices.Contains(r.helpers, from) || len(r.helpers) == 0 {
				from.snapshots = slices.DeleteFunc(from.snapshots, func(h uint64) bool { return h == r.height })
			}
		}
		s.restore, err = nil, r.close()
	} else if r != nil && now >= s.mayGiveUpAt && r.loseHelpers(&s.asker) {
		s.mayGiveUpAt = now + giveUpEvery
		s.restore, err = nil, r.close()
	}
	if err != nil {
		return Found{}, false, err
	}
	if s.restore == nil {
		height := s.chooseSnapshot(head, now)
		if height == 0 {
			return Found{}, false, nil
		}
		s.restore = &restore{height: height, steps: steps{progressAt: now}}
	}
	r := s.restore
	if r.record == nil {
		s.trustBlock(head)
	}
	if r.record != nil && r.chunks == nil {
		err = s.chooseManifest()
	}
	if r.chunks != nil && err == nil {
		found, err = s.gather()
	}
	if err != nil {
		err = fmt.Errorf("fetching the state of block %d: %w", r.height, err)
	}
	s.asker.wakeBy(r.progressAt + stuckAfter)
	if now < s.mayGiveUpAt {
		s.asker.wakeBy(s.mayGiveUpAt)
	}
	if restoring = r.chunks != nil && now < s.blocksResumeAt; restoring {
		s.asker.wakeBy(s.blocksResumeAt)
	}
	return found, restoring, err
}

// chooseSnapshot returns the height with the weightiest offers among those worth jumping to, or 0.
func (s *Sync) chooseSnapshot(head *ledger.Head, now time.Duration) (best uint64) {
	above := head.Height + s.config.SnapshotGap
	if s.behindSince != never {
		if now >= s.behindSince+stuckAfter {
			above = head.Height
		} else {
			s.asker.wakeBy(s.behindSince + stuckAfter)
		}
	}
	offers := map[uint64]uint64{}
	for _, from := range s.asker.sources {
		for _, height := range from.snapshots {
			if height <= above {
				continue
			}
			if offers[height] += from.weight; offers[height] > offers[best] || offers[height] == offers[best] && height > best {
				best = height
			}
		}
	}
	return best
}

// trustBlock fetches the snapshot's block, and links it to validators who are still liable.
func (s *Sync) trustBlock(head *ledger.Head) {
	r := s.restore
	got := s.asker.ask(request{block: wire.WantBlock{Height: r.height, Part: wire.PartAll}}, holdsSnapshot(r.height))
	if got == nil {
		return
	}
	record, err := recordOf(head.Domain, got.message.Block)
	if err != nil {
		s.asker.reject(got)
		return
	}
	fetch := s.fetchSteps(&r.steps, got.source)
	switch hash, linked := s.anchor.hashAt(r.height); {
	case linked && hash != record.Certificate.Block:
		err = errors.New("the block is no ancestor of the anchor")
	case linked:
	case s.isBeforeCheckpoint(head):
		err = s.vouch(record, fetch)
	default:
		err = light.Reach(head.Domain, head.Height+1, head.NextSigners, &record.CertifiedHeader, record.Signers, fetch)
	}
	if err == nil {
		r.record, r.progressAt = record, s.asker.now
	} else if !errors.Is(err, errNotYet) {
		clear(r.fetched)
		s.asker.reject(got)
	}
}

// chooseManifest asks several sources, and takes the manifest with most weight behind it. A manifest
// proves nothing by itself, and a false one would leave only its author to fetch from.
func (s *Sync) chooseManifest() error {
	r := s.restore
	weightiestFirst := func(a, b *source) int { return cmp.Compare(b.weight, a.weight) }
	for _, from := range slices.SortedStableFunc(slices.Values(s.asker.sources), weightiestFirst) {
		if holdsSnapshot(r.height)(from) && len(r.helpers) < maxHelpers && !slices.Contains(r.helpers, from) {
			r.helpers = append(r.helpers, from)
		}
	}
	var answers []*question
	for _, helper := range r.helpers {
		want := request{chunk: wire.WantChunk{Height: r.height}}
		if got := s.asker.ask(want, is(helper)); got != nil {
			answers = append(answers, got)
		}
	}
	if patience := r.progressAt + longestAnswerWait; len(answers) < len(r.helpers) && s.asker.now < patience {
		s.asker.wakeBy(patience)
		return nil
	}
	var chosen *question
	var agreeing []*source
	var most uint64
	for _, answer := range answers {
		var same []*source
		var weight uint64
		for _, other := range answers {
			if bytes.Equal(other.message.Chunk.Data, answer.message.Chunk.Data) {
				same, weight = append(same, other.source), weight+other.source.weight
			}
		}
		if weight > most {
			chosen, agreeing, most = answer, same, weight
		}
	}
	if chosen == nil {
		return nil
	}
	manifest := chosen.message.Chunk.Data
	chunks, malformed := snapshot.NewRestore(r.record.Header.State, manifest)
	if malformed != nil {
		s.asker.reject(chosen)
		return nil //nolint:nilerr // The peer is at fault, not this node.
	}
	r.chunks, r.helpers, r.progressAt = chunks, agreeing, s.asker.now
	if s.blocksResumeAt == 0 {
		s.blocksResumeAt = s.asker.now + blocksWait
	}
	var err error
	r.download, err = resumeDownload(s.config.Disk, r.height, chunks)
	return err
}

// gather fetches chunks, and returns the state once it has them all.
func (s *Sync) gather() (Found, error) {
	r, now := s.restore, s.asker.now
	missing := r.chunks.Missing()
	if now >= r.loggedAt+logEvery || r.loggedAt == 0 {
		r.loggedAt = now
		s.config.Log.Info("fetching a snapshot", "height", r.height, "chunks", r.chunks.Chunks(), "left", len(missing))
	}
	for _, index := range missing[:min(len(missing), chunkWindow)] {
		want := request{chunk: wire.WantChunk{Height: r.height, Piece: uint32(index) + 1}}
		got := s.asker.ask(want, func(from *source) bool { return slices.Contains(r.helpers, from) })
		if got == nil {
			continue
		}
		if r.chunks.Add(index, got.message.Chunk.Data) != nil {
			s.asker.reject(got)
			continue
		}
		if err := r.download.keep(got.message.Chunk); err != nil {
			return Found{}, err
		}
		r.progressAt = now
		s.asker.wakeBy(now)
	}
	if len(missing) > 0 {
		return Found{}, nil
	}
	tree, err := r.chunks.Tree()
	if err == nil {
		err = s.config.Blocks.Append(r.record)
	}
	s.restore, s.blocksResumeAt = nil, 0
	if err = errors.Join(err, r.download.remove()); err != nil {
		return Found{}, err
	}
	return Found{Header: &r.record.CertifiedHeader, State: tree}, nil
}
