package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harbor/internal/engine/pace"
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
	helpers []*source
	// sponsor, if set, is the source whose turn it is. Its manifest outweighs all others.
	sponsor *source
	// stuckAfter is set if the snapshot is too near to be worth a jump, and is taken only because the block after that height has
	// not come. The node's own link may be why, so blocks are asked for meanwhile, and the first that comes ends the restore.
	stuckAfter *uint64
	// gathering means that the manifest is chosen, and that the Sync's download is this restore's.
	gathering bool
	startedAt time.Duration
	// loggedAt is when the operator was last told.
	loggedAt time.Duration
}

const (
	maxHelpers  = 8
	chunkWindow = 16
	// chunkSpan bounds how far past a chunk that is missing the download goes, since later ones wait in memory.
	chunkSpan = 4 * chunkWindow
	// giveUpEvery spaces the restores that end because their snapshot was dropped, since a peer can
	// withdraw and renew an offer at will.
	giveUpEvery = pace.AnswerWait
)

// blocksWait is how long chunks have the links to themselves, which is enough at 200 Mbit/s. It runs once until a snapshot
// is whole, so a peer that offers snapshots and never delivers cannot keep blocks from coming.
func blocksWait(head *ledger.Head) time.Duration {
	const stateBytesPerSecond = 64 << 20
	return pace.GiveUpAfter + time.Duration(head.Room.Size/stateBytesPerSecond)*time.Second
}

func (r *restore) weightOf(from *source) uint64 {
	if from == r.sponsor {
		return math.MaxUint64 / 2
	}
	return from.weight
}

func (r *restore) isHelper(from *source) bool { return slices.Contains(r.helpers, from) }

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

func (s *Sync) stuckAt(r *restore) time.Duration {
	at := r.progressAt + s.stuckAfter(kindRecord, kindManifest, kindChunk)
	if d := s.download; d != nil && d.height == r.height {
		at += d.patience
	}
	return at
}

// endRestore gives up a restore that is overtaken, stuck or dropped. The chunks are kept for another try.
func (s *Sync) endRestore(head *ledger.Head, now time.Duration) {
	switch r := s.restore; {
	case r == nil:
	case r.height <= head.Height, r.stuckAfter != nil && *r.stuckAfter < head.Height:
		if s.restore = nil; r.gathering && r.stuckAfter == nil {
			// Blocks have proved the quicker way, even with only a share of the link.
			s.chase.rest(now-r.startedAt, now)
		}
	case now >= s.stuckAt(r):
		for _, from := range s.asker.sources {
			if holdsSnapshot(r.height)(from) && (r.sponsor == nil || r.sponsor == from) && (slices.Contains(r.helpers, from) || len(r.helpers) == 0) {
				// A large state takes minutes, in which the node's own disk or link may well pause. So each source has a second try.
				if from.stalled || !s.download.hasPagesOf(r.height) {
					from.dropOffer(r.height)
				}
				from.stalled, from.offerAt = true, now
			}
		}
		if s.restore = nil; r.gathering {
			s.download.patience = min(2*s.download.patience+pace.AbsentAfter, slowestAnswer)
		}
	case now >= s.mayGiveUpAt && r.loseHelpers(&s.asker):
		if r.gathering && r.sponsor == nil {
			s.chase.lose(now-r.startedAt, now)
		}
		s.restore, s.mayGiveUpAt = nil, now+giveUpEvery
	}
	if s.download != nil && s.download.height <= head.Height {
		s.download.dropPages()
		s.download.remove()
		s.download = nil
	}
	// An earlier run may have left a download, which a node that is level will not resume.
	isLevel := func(from *source) bool { return from.isValidator() && from.current && from.final <= head.Height }
	if !s.tidied && s.download == nil && slices.ContainsFunc(s.asker.sources, isLevel) {
		s.tidied = true
		(&download{fs: s.config.Disk, log: s.config.Log}).remove()
	}
}

// advanceRestore moves a restore on, starting one if it is called for. restoring means that the
// snapshot should soon be whole, so that fetching blocks meanwhile would be a waste.
func (s *Sync) advanceRestore(head *ledger.Head, now time.Duration) (found Found, restoring bool, err error) {
	// While the disk is at work, no peer is to blame, and the download's files cannot be deleted.
	if !s.download.isStoring() {
		s.endRestore(head, now)
	}
	if s.restore == nil {
		if s.restore = s.chooseSnapshot(head, now); s.restore == nil {
			return Found{}, false, nil
		}
	}
	r := s.restore
	if r.record == nil {
		s.trustBlock(head)
	}
	if r.record != nil && !r.gathering {
		s.chooseManifest(head)
	}
	if r.gathering {
		if found, err = s.gather(head); err != nil {
			err = fmt.Errorf("fetching the state of block %d: %w", r.height, err)
		}
	}
	if !s.download.isStoring() {
		s.asker.wakeBy(s.stuckAt(r))
	}
	if now < s.mayGiveUpAt {
		s.asker.wakeBy(s.mayGiveUpAt)
	}
	if restoring = r.gathering && now >= s.roomAt && r.stuckAfter == nil && now < s.blocksResumeAt; restoring {
		s.asker.wakeBy(s.blocksResumeAt)
	}
	return found, restoring, err
}

// trustBlock fetches the snapshot's block, and links it to validators who are still liable.
func (s *Sync) trustBlock(head *ledger.Head) {
	r := s.restore
	suits := holdsSnapshot(r.height)
	if r.sponsor != nil {
		suits = is(r.sponsor)
	}
	got := s.asker.ask(recordAt(r.height), suits)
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
		r.record, r.progressAt, s.proven = record, s.asker.now, max(s.proven, r.height)
	} else if !errors.Is(err, errNotYet) {
		clear(r.fetched)
		s.asker.reject(got)
	}
}

// chooseManifest asks several sources, and takes the manifest with most weight behind it. A manifest
// proves nothing by itself, and a false one would leave only its author to fetch from.
func (s *Sync) chooseManifest(head *ledger.Head) {
	r := s.restore
	weightiestFirst := func(a, b *source) int { return cmp.Compare(r.weightOf(b), r.weightOf(a)) }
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
	if patience := r.progressAt + pace.AnswerWait; len(answers) < len(r.helpers) && s.asker.now < patience {
		s.asker.wakeBy(patience)
		return
	}
	var chosen *question
	var agreeing []*source
	var most uint64
	for _, answer := range answers {
		var same []*source
		var weight uint64
		for _, other := range answers {
			if bytes.Equal(other.message.Chunk.Data, answer.message.Chunk.Data) {
				same, weight = append(same, other.source), weight+r.weightOf(other.source)
			}
		}
		if weight > most {
			chosen, agreeing, most = answer, same, weight
		}
	}
	if chosen == nil {
		return
	}
	if err := s.useManifest(chosen.message.Chunk.Data); errors.Is(err, errNoRoom) {
		s.lackRoom(err)
		return
	} else if err != nil {
		s.asker.reject(chosen)
		return
	}
	r.gathering, r.helpers, r.progressAt = true, agreeing, s.asker.now
	if s.blocksResumeAt == 0 && r.stuckAfter == nil {
		s.blocksResumeAt = s.asker.now + blocksWait(head)
	}
}

// useManifest starts the restore's download, unless an earlier try left the same.
func (s *Sync) useManifest(manifest []byte) error {
	r := s.restore
	if d := s.download; d != nil && d.height == r.height && bytes.Equal(d.manifest, manifest) {
		return nil
	}
	chunks, err := snapshot.NewRestore(r.record.Header.State, manifest)
	if err != nil {
		return err
	}
	s.download.dropPages()
	// Nothing rests on the file.
	_ = s.download.close()
	s.download = &download{height: r.height, manifest: manifest, chunks: chunks, fs: s.config.Disk, log: s.config.Log}
	if s.config.Snapshots.Large.Takes(chunks.LastingBytes()) {
		return s.openLarge(s.download)
	}
	s.download.open()
	return nil
}
