package snapshot

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/internal/storage/state"
)

// A Restore gathers a state from untrusted chunks, in any order. It belongs to one goroutine.
//
// A manifest proves nothing by itself. A false one cannot lead to a false state, but honest chunks
// do not fit it: so ask for chunks only of peers that sent this very manifest.
type Restore struct {
	root     chain.Hash
	manifest *manifest
	// The first built chunks are in sink, but for the last few, which are ready. Later ones wait in early for those before them.
	sink  Sink
	built int
	ready [][]byte
	early map[int][]byte
	tree  *state.Tree
}

// NewRestore starts to gather the state that has a trusted root.
func NewRestore(root chain.Hash, manifest []byte) (*Restore, error) {
	decoded, err := decodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	return &Restore{root: root, manifest: decoded, sink: newInMemory(), early: map[int][]byte{}}, nil
}

// Into has the state gathered elsewhere than in memory. It comes before any Add.
func (r *Restore) Into(sink Sink) { r.sink = sink }

// RoughBytes returns about the size of all chunks.
func (r *Restore) RoughBytes() int64 { return r.manifest.roughBytes() }

// LastingBytes is as File's.
func (r *Restore) LastingBytes() int64 { return r.manifest.lastingBytes() }

// Chunks returns the number of chunks in all.
func (r *Restore) Chunks() int { return r.manifest.chunks() }

// Left returns the number of chunks that are still to be added.
func (r *Restore) Left() int { return r.Chunks() - r.built - len(r.early) }

// MissingWithin returns the chunks that are still to be added, in order, among so many from the first of them.
func (r *Restore) MissingWithin(span int) []int {
	var missing []int
	for i := r.built; i < min(r.built+span, r.Chunks()); i++ {
		if _, held := r.early[i]; !held {
			missing = append(missing, i)
		}
	}
	return missing
}

// Add checks a chunk against the root and keeps its entries. A refused or repeated chunk changes nothing.
func (r *Restore) Add(index int, chunk []byte) error {
	if err := r.manifest.checkIndex(index); err != nil {
		return err
	}
	if len(chunk) > MaxChunkBytes {
		return fmt.Errorf("chunk %d has %d bytes, over the limit of %d", index, len(chunk), MaxChunkBytes)
	}
	// Checking a chunk takes as long as storing one, so earlier ones are stored meanwhile.
	var check errgroup.Group
	check.Go(func() error { return r.manifest.span(index).Verify(r.root, chunk) })
	stored := r.store(min(len(r.ready)-1, mostReady))
	if err := check.Wait(); err != nil {
		return fmt.Errorf("chunk %d is refused: %w", index, err)
	}
	if stored != nil {
		return stored
	}
	if index >= r.built {
		r.early[index] = bytes.Clone(chunk)
	}
	for next, held := r.early[r.built]; held; next, held = r.early[r.built] {
		delete(r.early, r.built)
		r.ready, r.built = append(r.ready, next), r.built+1
	}
	return nil
}

// mostReady evens out chunks that come in bursts.
const mostReady = 16

// store hands ready chunks to the sink until so many are left.
func (r *Restore) store(left int) error {
	for len(r.ready) > max(left, 0) {
		if err := r.sink.AddSpan(r.manifest.span(r.built-len(r.ready)), r.ready[0]); err != nil {
			return fmt.Errorf("the trusted root is not that of a state: %w", err)
		}
		r.ready = slices.Delete(r.ready, 0, 1)
	}
	return nil
}

// Tree returns the state, once no chunk is missing.
func (r *Restore) Tree() (tree *state.Tree, err error) {
	if r.built < r.Chunks() {
		return nil, fmt.Errorf("%d of the snapshot's %d chunks are missing", r.Left(), r.Chunks())
	}
	if err = r.store(0); err == nil && r.tree == nil {
		r.tree, err = confirm(r.sink, r.root)
	}
	return r.tree, err
}
