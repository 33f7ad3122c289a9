package state

import (
	"bytes"
	"fmt"
	"iter"

	"harbor/chain"
)

// A Span is the entries from the key First up to, but not including, the key Next. A state's first
// span starts at the empty key, whether or not that has an entry, and its last has an empty Next.
type Span struct{ First, Next []byte }

// Spans cuts the state into consecutive spans and yields each with its proof, which is valid until
// the next is yielded. A span ends with the entry that takes its proof to size bytes, so the cuts
// depend on the content alone. There is always at least one span.
func (v *Version) Spans(size int) iter.Seq2[Span, []byte] {
	return func(yield func(Span, []byte) bool) {
		c := cutter{view: &v.held().view, reader: v.reader(nil), size: size}
		for {
			c.span, c.proof, c.full = Span{First: c.span.Next}, c.proof[:0], false
			if c.view.root != none {
				c.cut(c.view.root, 0, true)
			}
			if !yield(c.span, c.proof) || len(c.span.Next) == 0 {
				return
			}
		}
	}
}

// A cutter writes the proof of one span: its entries, then the leaf of Next, and all else pruned.
type cutter struct {
	view   *view
	reader reader
	size   int
	span   Span
	proof  []byte
	full   bool
	// The lists in which prefetch gathers nodes.
	branches, leaves []ref
}

// cut writes one subtree, of which so many levels have been fetched. atEdge says that the span's first
// entry is in it.
func (c *cutter) cut(node ref, fetched int, atEdge bool) {
	switch {
	case len(c.span.Next) > 0:
		c.proof = c.view.appendPruned(c.proof, node)
	case node.isBranch():
		if fetched <= 0 && c.view.looksSmall(node) {
			fetched = c.prefetch(node)
		}
		branch := c.view.branch(node)
		c.proof = appendBranch(c.proof, branch.at)
		if atEdge && branch.at.side(c.span.First) == 1 {
			c.proof = c.view.appendPruned(c.proof, branch.child[0])
			c.cut(branch.child[1], fetched-1, true)
			return
		}
		c.cut(branch.child[0], fetched-1, atEdge)
		c.cut(branch.child[1], fetched-1, false)
	case c.view.leaf(node).isSubtree() || c.view.leaf(node).isStub() && !c.full:
		c.cutBelow(c.view.leaf(node), atEdge)
	case c.full:
		c.proof, c.span.Next = c.view.appendLeaf(c.proof, node, false), bytes.Clone(c.view.leaf(node).key())
	default:
		c.proof = c.view.appendLeaf(c.proof, node, true)
		c.full = len(c.proof) >= c.size
	}
}

func (c *cutter) cutBelow(stub leaf, atEdge bool) {
	outer := c.view
	c.reader.below(stub, func(inner *view) {
		c.view = inner
		c.cut(inner.root, int(endPosition), atEdge)
	})
	c.view = outer
}

// A subtree of about 2^smallLevels leaves is fetched whole, but never more than mostFetched branches.
const (
	smallLevels = 9
	mostFetched = 2048
)

// looksSmall judges a subtree by its leftmost path, which the cutter is about to take anyway.
func (p *pages) looksSmall(node ref) bool {
	for level := 0; level < smallLevels && node.isBranch(); level++ {
		node = p.branch(node).child[0]
	}
	return !node.isBranch()
}

// prefetch reads a subtree one level at a time, and returns how many levels it has read. The processor
// then fetches many nodes from memory at once, where the walk in order of key would wait for each in turn.
func (c *cutter) prefetch(root ref) (levels int) {
	if c.branches == nil {
		// Fewer than mostFetched branches are entered, and each has two children.
		c.branches, c.leaves = make([]ref, 2*mostFetched+1), make([]ref, 2*mostFetched+1)
	}
	branches, leaves := c.branches, c.leaves
	branches[0] = root
	listed, leafCount := 1, 0
	for entered := 0; entered < listed && listed < mostFetched; levels++ {
		level := branches[entered:listed]
		entered = listed
		c.view.prefetchBranches(level)
		for _, node := range level {
			for _, child := range &c.view.branch(node).child {
				branches[listed], leaves[leafCount] = child, child
				listed, leafCount = listed+count(child.isBranch()), leafCount+count(!child.isBranch())
			}
		}
	}
	c.view.prefetchLeafStarts(leaves[:leafCount])
	return levels
}

// Verify checks that untrusted bytes show every entry that the span has in the state of root.
func (s Span) Verify(root chain.Hash, proof []byte) error {
	if err := checkProof(root, proof); err != nil {
		return err
	}
	return s.entries(proof, func(_, _ []byte) error { return nil })
}

// entries calls each for the span's entries in order, and fails if the proof leaves any out. It
// checks no hash.
func (s Span) entries(proof []byte, each func(key, value []byte) error) error {
	r, started := proofReader{rest: proof}, len(s.First) == 0
	for len(r.rest) > 0 {
		if !r.next() {
			return fmt.Errorf("%w: it is malformed", ErrBadProof)
		}
		if r.tag == tagBranch || r.tag == tagPruned && !started {
			continue
		}
		if r.tag == tagPruned || !started && !bytes.Equal(r.key, s.First) {
			return fmt.Errorf("%w: it is not of the wanted span of keys", ErrBadProof)
		}
		if started && len(s.Next) > 0 && bytes.Equal(r.key, s.Next) {
			return nil
		}
		if r.tag == tagWithheld {
			return fmt.Errorf("%w: it withholds a value", ErrBadProof)
		}
		started = true
		if err := each(r.key, r.content); err != nil {
			return err
		}
	}
	if !started || len(s.Next) > 0 {
		return fmt.Errorf("%w: it ends before its span of keys does", ErrBadProof)
	}
	return nil
}
