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
func (v *Version) Spans(size int) iter.Seq2[Span, []byte] { return v.SpansFrom(nil, size) }

// SpansFrom is Spans from the one that starts at first.
func (v *Version) SpansFrom(first []byte, size int) iter.Seq2[Span, []byte] {
	return func(yield func(Span, []byte) bool) { v.cutter(size).run(first, yield) }
}

// Cuts yields the spans that Spans would, without their proofs. It reads only the pages in which they meet.
func (v *Version) Cuts(size int) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		c := v.cutter(size)
		c.onlyMeasures = true
		c.run(nil, func(span Span, _ []byte) bool { return yield(span) })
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
	// A cutter that onlyMeasures leaves whole pages out of the proof, and adds up their bytes in skipped.
	onlyMeasures bool
	skipped      int
	// pages holds the last that was opened at each depth, since the next span starts where this one ends.
	pages []*scratch
	depth int
	// The lists in which prefetch gathers nodes.
	branches, leaves []ref
}

func (v *Version) cutter(size int) *cutter {
	return &cutter{view: &v.held().view, reader: v.reader(nil), size: size}
}

func (c *cutter) run(first []byte, yield func(Span, []byte) bool) {
	for more := true; more; first = c.span.Next {
		c.span, c.proof, c.skipped, c.full = Span{First: first}, c.proof[:0], 0, false
		if c.view.root != none {
			c.cut(c.view.root, 0, true)
		}
		more = yield(c.span, c.proof) && len(c.span.Next) > 0
	}
	for _, page := range c.pages {
		page.release()
	}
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
		c.full = len(c.proof)+c.skipped >= c.size
	}
}

func (c *cutter) cutBelow(stub leaf, atEdge bool) {
	if c.onlyMeasures && !atEdge && len(c.proof)+c.skipped+stub.proofBytes() < c.size {
		c.skipped += stub.proofBytes()
		return
	}
	outer := c.view
	c.view = &c.open(stub).view
	c.depth++
	c.cut(c.view.root, int(endPosition), atEdge)
	c.depth--
	c.view = outer
}

func (c *cutter) open(stub leaf) *scratch {
	if c.depth == len(c.pages) {
		c.pages = append(c.pages, newScratch())
	} else if last := c.pages[c.depth]; last.hashOf(last.root) == stub.stubHash() {
		return last
	}
	page := c.pages[c.depth]
	c.reader.fuse.must(page.open(c.reader.base, stub))
	// A cut will most likely fall in whatever stands for over half a span.
	c.reader.base.order(page.opened, count(c.onlyMeasures)*c.size/2)
	return page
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
