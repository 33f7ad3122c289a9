package state

import (
	"bytes"
	"fmt"
	"iter"

	"harbor/chain"
)

// RecentIDsPrefix begins the keys under which a ledger keeps its recent transactions' ids. Under load they are most of a state's bytes.
const RecentIDsPrefix = "l/saved/"

// A Span is the entries from the key First up to, but not including, the key Next. A state's first
// span starts at the empty key, whether or not that has an entry, and its last has an empty Next.
type Span struct{ First, Next []byte }

// Spans cuts the state into consecutive spans and yields each with its proof, which is valid until
// the next is yielded. A span ends with the entry that takes its proof to size bytes, so the cuts
// depend on the content alone. There is always at least one span.
func (v *Version) Spans(size int) iter.Seq2[Span, []byte] {
	return func(yield func(Span, []byte) bool) { v.cutter(size, checked).run(nil, yield) }
}

// ProofFrom returns the proof of the one of Spans that starts at first. It is for a reader who will verify it, so
// most pages are checked only by their checksums.
func (v *Version) ProofFrom(first []byte, size int) []byte {
	c := v.cutter(size, copied)
	c.run(first, func(Span, []byte) bool { return false })
	return c.proof
}

// Cuts yields the spans that Spans would, without their proofs. It reads only the pages in which they meet.
func (v *Version) Cuts(size int) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		v.cutter(size, skipped).run(nil, func(span Span, _ []byte) bool { return yield(span) })
	}
}

// A cutter writes the proof of one span: its entries, then the leaf of Next, and all else pruned.
type cutter struct {
	view         *view
	reader       reader
	size         int
	span         Span
	proof        []byte
	full         bool
	inner        treatment
	skippedBytes int
	// pages holds the last that was opened at each depth, since the next span starts where this one ends.
	pages []openPage
	depth int
	// The lists in which prefetch gathers nodes.
	branches, leaves []ref
}

// A treatment is what a cutter does with a page that lies wholly within a span. The proof has no hash of such a page.
type treatment int

const (
	checked treatment = iota
	copied
	skipped
)

func (v *Version) cutter(size int, inner treatment) *cutter {
	return &cutter{view: &v.held().view, reader: v.reader(nil), size: size, inner: inner}
}

func (c *cutter) run(first []byte, yield func(Span, []byte) bool) {
	for more := true; more; first = c.span.Next {
		c.span, c.proof, c.skippedBytes, c.full = Span{First: first}, c.proof[:0], 0, false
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
		c.full = c.room() <= 0
	}
}

func (c *cutter) room() int { return c.size - len(c.proof) - c.skippedBytes }

func (c *cutter) cutBelow(stub leaf, atEdge bool) {
	isInner := !atEdge && stub.proofBytes() < c.room()
	if isInner && c.inner == skipped {
		c.skippedBytes += stub.proofBytes()
		return
	}
	if c.depth == len(c.pages) {
		c.pages = append(c.pages, openPage{scratch: newScratch()})
	}
	outer, page := c.view, &c.pages[c.depth]
	if hash := stub.stubHash(); page.hash != hash {
		open := page.open
		if isInner && c.inner == copied {
			open = page.openUnhashed
		}
		c.reader.fuse.must(open(c.reader.base, stub))
		page.hash = hash
		c.orderBelow(page.opened)
	}
	c.view, c.depth = &page.view, c.depth+1
	c.cut(c.view.root, int(endPosition), atEdge)
	c.view, c.depth = outer, c.depth-1
}

type openPage struct {
	*scratch
	hash chain.Hash
}

// orderBelow has the disk fetch those of a page's children that the cutter is likely to open.
func (c *cutter) orderBelow(page run) {
	switch c.inner {
	case checked:
		c.reader.base.order(page, 0)
	case copied:
		c.reader.base.order(page.from(c.span.First, c.room()), 0)
	case skipped:
		c.reader.base.order(page, c.size/2)
	}
}

// from returns about those leaves that hold so many bytes of proof from a key on.
func (r run) from(key []byte, proofBytes int) run {
	start, end := 0, 0
	for l := range r.leaves {
		if bytes.Compare(l.key(), key) <= 0 {
			start = end
		} else if proofBytes -= l.proofBytes(); proofBytes < -l.proofBytes() {
			break
		}
		end += len(l)
	}
	return r[start:end]
}

// A subtree of about 2^smallLevels leaves is fetched whole, but never more than mostFetched branches.
const (
	smallLevels = 9
	mostFetched = 2048
)

// walk is its reader's, but fetches small subtrees whole.
func (c *cutter) walk(node ref, fetched int, yield func(key, value []byte) bool) (more bool) {
	if !node.isBranch() {
		return c.reader.walk(c.view, node, yield)
	}
	if fetched <= 0 && c.view.looksSmall(node) {
		fetched = c.prefetch(node)
	}
	branch := c.view.branch(node)
	return c.walk(branch.child[0], fetched-1, yield) && c.walk(branch.child[1], fetched-1, yield)
}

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
