package snapshot

import (
	"bytes"
	"fmt"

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
	// The first built chunks are in sink. Later ones wait in early for those before them.
	sink  Sink
	built int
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
	if err := r.manifest.span(index).Verify(r.root, chunk); err != nil {
		return fmt.Errorf("chunk %d is refused: %w", index, err)
	}
	if index > r.built {
		r.early[index] = bytes.Clone(chunk)
	}
	for held := index == r.built; held; chunk, held = r.early[r.built] {
		if err := r.sink.AddSpan(r.manifest.span(r.built), chunk); err != nil {
			return fmt.Errorf("the trusted root is not that of a state: %w", err)
		}
		delete(r.early, r.built)
		r.built++
	}
	return nil
}

// Tree returns the state, once no chunk is missing.
func (r *Restore) Tree() (tree *state.Tree, err error) {
	if r.built < r.Chunks() {
		return nil, fmt.Errorf("%d of the snapshot's %d chunks are missing", r.Left(), r.Chunks())
	}
	if r.tree == nil {
		r.tree, err = confirm(r.sink, r.root)
	}
	return r.tree, err
}
