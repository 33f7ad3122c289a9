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
		c := cutter{view: &v.held().view, size: size}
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
	view  *view
	size  int
	span  Span
	proof []byte
	full  bool
	// queue and prefetched are for prefetch.
	queue      []ref
	prefetched byte
}

// cut writes one subtree. atEdge says that the span's first entry is in it.
func (c *cutter) cut(node ref, depth int, atEdge bool) {
	switch {
	case len(c.span.Next) > 0:
		c.proof = c.view.appendPruned(c.proof, node)
	case node.isBranch():
		if depth%prefetchLevels == 0 {
			c.prefetch(node)
		}
		branch := c.view.branch(node)
		c.proof = appendBranch(c.proof, branch.at)
		if atEdge && branch.at.side(c.span.First) == 1 {
			c.proof = c.view.appendPruned(c.proof, branch.child[0])
			c.cut(branch.child[1], depth+1, true)
			return
		}
		c.cut(branch.child[0], depth+1, atEdge)
		c.cut(branch.child[1], depth+1, false)
	case c.full:
		c.proof, c.span.Next = c.view.appendLeaf(c.proof, node, false), c.view.leaf(node).key()
	default:
		c.proof = c.view.appendLeaf(c.proof, node, true)
		c.full = len(c.proof) >= c.size
	}
}

// prefetchLevels is how far below a branch the cutter reads ahead.
const prefetchLevels = 8

// prefetch reads the next few levels below a branch, one level at a time. The processor then fetches
// many nodes from memory at once, where the walk in order of key would wait for each in turn.
func (c *cutter) prefetch(root ref) {
	queue, done := c.queue[:0], 0
	queue = append(queue, root)
	for range prefetchLevels {
		level := queue[done:]
		done = len(queue)
		for _, node := range level {
			if node.isBranch() {
				queue = append(queue, c.view.branch(node).child[0], c.view.branch(node).child[1])
			}
		}
	}
	for _, node := range queue {
		if !node.isBranch() {
			c.prefetched += c.view.leaf(node)[0]
		}
	}
	c.queue = queue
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
