package catchup

import (
	"cmp"
	"maps"
	"slices"

	"harbor/internal/engine/pace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

// A batch is one piece of a download's work with the disk. Until it is done, the download's chunks and files are its alone.
type batch struct {
	// window is the chunks that were wanted as it began, and answers those of them that had come.
	window  []int
	answers []*question
	isDone  bool

	refused []*question
	// hasMoved says that a chunk was taken, from an answer or from the file.
	hasMoved bool
	tree     *state.Tree
	err      error
}

func chunkAt(height uint64, index int) request {
	return request{chunk: wire.WantChunk{Height: height, Piece: uint32(index) + 1}}
}

// gather fetches chunks, and returns the state once it has them all.
func (s *Sync) gather(head *ledger.Head) (Found, error) {
	r, d := s.restore, s.download
	if d.batch == nil {
		s.beginBatch()
	}
	b := d.batch
	if b == nil {
		return Found{}, nil
	}
	// Blocks would take the places that this batch's answers have left at their sources.
	for _, index := range b.window {
		s.asker.askAhead(chunkAt(r.height, index), r.isHelper)
	}
	if !b.isDone {
		return Found{}, nil
	}
	d.batch = nil
	s.asker.wakeBy(s.asker.now)
	for _, got := range b.answers {
		if slices.Contains(b.refused, got) {
			s.asker.reject(got)
		} else {
			got.source.stalled, got.source.fetchedFrom = false, r.height
		}
	}
	if b.hasMoved {
		r.progressAt = s.asker.now
	}
	switch {
	case disk.IsFull(b.err):
		s.lackRoom(b.err)
		return Found{}, nil
	case b.tree == nil:
		if b.err == nil && s.storesBeside() {
			// The engine may run a long block before it comes back.
			s.beginBatch()
		}
		return Found{}, b.err
	case r.height <= head.Height:
		b.tree.Close()
		return Found{}, nil
	}
	return s.finish(b.tree)
}

func (s *Sync) storesBeside() bool { return s.download.pages != nil && s.config.Snapshots.Chore != nil }

// beginBatch asks for chunks, and stores any that have come. Those of a large state are stored beside the engine, since a busy
// disk may take half a minute over them.
func (s *Sync) beginBatch() {
	r, d, now := s.restore, s.download, s.asker.now
	if now >= r.loggedAt+pace.AbsentAfter || r.loggedAt == 0 {
		r.loggedAt = now
		s.config.Log.Info("fetching a snapshot", "height", r.height, "chunks", d.chunks.Chunks(), "left", d.chunks.Left())
	}
	b := new(batch)
	if !d.mayReplay() {
		missing, ask := d.chunks.MissingWithin(chunkSpan), s.asker.ask
		b.window = missing[:min(len(missing), chunkWindow)]
		for _, index := range b.window {
			if got := ask(chunkAt(r.height, index), r.isHelper); got != nil {
				b.answers = append(b.answers, got)
			}
			ask = s.asker.askAhead
		}
		if len(b.answers) == 0 {
			return
		}
	}
	var chunks []*wire.Chunk
	for _, got := range b.answers {
		chunks = append(chunks, got.message.Chunk)
	}
	work, done := func() { b.store(d, chunks) }, func() { b.isDone, s.wake = true, 0 }
	if d.batch = b; s.storesBeside() {
		s.config.Snapshots.Chore(work, done)
	} else {
		work()
		done()
	}
}

// store takes the chunks of the answers, or without any the next that an earlier try has left in the file.
func (b *batch) store(d *download, chunks []*wire.Chunk) {
	b.hasMoved = d.replay(chunkWindow)
	for i, chunk := range chunks {
		if d.chunks.Add(int(chunk.Piece)-1, chunk.Data) != nil {
			b.refused = append(b.refused, b.answers[i])
			continue
		}
		d.keep(chunk)
		b.hasMoved = true
	}
	if d.pages != nil {
		b.err = d.pages.Err()
	}
	if b.err == nil && d.chunks.Left() == 0 {
		d.remove()
		b.tree, b.err = d.chunks.Tree()
	}
}

func (s *Sync) finish(tree *state.Tree) (Found, error) {
	r, d, now := s.restore, s.download, s.asker.now
	s.restore, s.download, s.blocksResumeAt, s.tooLittle = nil, nil, 0, 0
	s.chase = chase{lag: s.asker.lagOf(r.height)}
	if d.pages != nil {
		// On a slow link the ledger is by now so far ahead that another jump would seem worth it, and so on for ever.
		s.chase.rest(now-r.startedAt, now)
		if err := d.pages.Replace(); err != nil {
			return Found{}, err
		}
	}
	if err := s.config.Blocks.Append(r.record); err != nil {
		return Found{}, err
	}
	steps := slices.SortedFunc(maps.Values(r.fetched), func(a, b *blockstore.Record) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	return Found{Header: &r.record.CertifiedHeader, State: tree, Steps: append(steps, r.record)}, nil
}
