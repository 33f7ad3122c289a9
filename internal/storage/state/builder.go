package state

import (
	"bytes"
	"errors"
	"slices"
)

// A Builder makes a tree from entries in order of key, several times faster than a Draft does: it
// searches nothing, and hashes each branch while it is still in the processor's cache.
type Builder struct {
	tree *Tree
	sapling
	// slots holds the entries of the tree's index, whose size is known only at the end.
	slots []slot
}

// builtBetweenHashes is enough leaves to fill the rehasher's batches, and few enough for the cache.
const builtBetweenHashes = 4096

// A sapling is a trie that grows by leaves in order of key.
type sapling struct {
	// edge holds the branches that await their right child, from the root down.
	edge []unfinished
	// last is the newest leaf, which is in no branch yet.
	last ref
}

type unfinished struct {
	at   position
	left ref
}

var errDisordered = errors.New("the entries are not in order of key")

// NewBuilder starts an empty tree.
func NewBuilder() *Builder { return &Builder{tree: new(Tree)} }

// Add stores a copy of an entry, whose key must be after all earlier ones.
func (b *Builder) Add(key, value []byte) error {
	if err := checkEntry(key, value); err != nil {
		return err
	}
	a := &b.tree.arena
	if b.last != none && bytes.Compare(a.leaf(b.last).key(), key) >= 0 {
		return errDisordered
	}
	b.add(a, a.newLeaf(key, value))
	if len(b.slots) == cap(b.slots) {
		// Left to itself, append would grow a large slice by a quarter, and so copy it five times over.
		b.slots = slices.Grow(b.slots, len(b.slots))
	}
	if b.slots = append(b.slots, slot{tagOf(key), uint32(b.last)}); len(b.slots)%builtBetweenHashes == 0 {
		for i := range b.edge {
			b.edge[i].left = b.tree.rehasher.rehash(&b.tree.arena, b.edge[i].left, nil)
		}
	}
	return nil
}

// AddSpan adds the entries of the next span from its proof, which it does not check against any
// root: compare the finished tree's.
func (b *Builder) AddSpan(span Span, proof []byte) error { return span.entries(proof, b.Add) }

// Tree returns what was built, and leaves the builder empty.
func (b *Builder) Tree() *Tree {
	tree := b.tree
	tree.publish(tree.rehasher.rehash(&tree.arena, b.finish(&tree.arena, 0), nil), 0)
	tree.leaves = indexOf(b.slots)
	*b = *NewBuilder()
	return tree
}

func (s *sapling) add(a *arena, leaf ref) {
	if s.last != none {
		fork := firstDifference(a.leaf(s.last).key(), a.leaf(leaf).key())
		left := s.finish(a, fork)
		s.edge = append(s.edge, unfinished{at: fork, left: left})
	}
	s.last = leaf
}

// finish completes the branches at or above a position, and returns the subtree that they make.
func (s *sapling) finish(a *arena, from position) ref {
	node := s.last
	for len(s.edge) > 0 && s.edge[len(s.edge)-1].at >= from {
		branch, _ := pop(&s.edge)
		node = a.newBranch(branch.at, branch.left, node) | staleFlag
	}
	return node
}
