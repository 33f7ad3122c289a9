package snapshot

import (
	"sort"

	"harbor/internal/storage/state"
)

// A Patch takes what a damaged state lacks from another node's snapshot.
type Patch struct {
	damage   *state.Damage
	manifest *manifest
}

// NewPatch takes an untrusted manifest.
func NewPatch(damage *state.Damage, manifest []byte) (*Patch, error) {
	decoded, err := decodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	return &Patch{damage, decoded}, nil
}

// Wanted returns the chunks that hold the next damaged page. A page is far smaller than a chunk, so they are at most two.
func (p *Patch) Wanted() []int {
	cuts := p.manifest.Cuts
	first := sort.Search(len(cuts), func(i int) bool { return p.damage.Compare(cuts[i]) >= 0 })
	if first < len(cuts) && p.damage.Compare(cuts[first]) == 0 {
		return []int{first, first + 1}
	}
	return []int{first}
}

// Take is given the Wanted chunks, and reports whether they had that page.
func (p *Patch) Take(chunks [][]byte) bool {
	return p.damage.Take(func(yield func(state.Span, []byte) bool) {
		for i, index := range p.Wanted() {
			if len(chunks[i]) > MaxChunkBytes || !yield(p.manifest.span(index), chunks[i]) {
				return
			}
		}
	})
}
