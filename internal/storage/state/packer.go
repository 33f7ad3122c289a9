package state

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/pagestore"
)

// The classes of page.
const (
	classEntries pagestore.Class = iota
	classStubs
	classValue
)

// usualPageBytes is the most that a page holds, unless it is one large value.
const usualPageBytes = 4096

// A packer cuts leaves into pages as they come, in order of key, and holds only those that are in no page yet.
//
// It works from the leaves up. Where two subtrees together are too large for a page, the larger becomes one,
// and leaves its stub behind. A small subtree never does: it goes up to share the page above. So no choice of
// keys makes a page less than a quarter full.
type packer struct {
	writer    *pagestore.Writer
	pageBytes int
	scratch   *scratch
	// loose holds the subtrees of edge, and then that of the newest leaf.
	loose   run
	edge    []heap
	lastKey []byte
	stub    []byte
}

// A heap is a subtree in a packer's loose leaves.
type heap struct {
	// fork is the position that parts it from the heap before.
	fork position
	size int
	// height counts the pages below it, as far as the packer knows.
	height int
}

func (p *packer) add(l leaf) {
	var fork position
	if len(p.edge) > 0 {
		fork = firstDifference(p.lastKey, l.key())
		p.join(fork)
	}
	p.loose, p.lastKey = append(p.loose, l...), append(p.lastKey[:0], l.key()...)
	p.edge = append(p.edge, heap{fork, len(l), count(l.isSubtree())})
}

// join completes the branches at or above a position.
func (p *packer) join(from position) {
	for n := len(p.edge); n > 1 && p.edge[n-1].fork >= from; n-- {
		left, right := &p.edge[n-2], &p.edge[n-1]
		// A subtree beside a higher one gets its own page too. Otherwise its entries would lie on the way to the other's.
		isOver, height := left.size+right.size > p.pageBytes, max(left.height, right.height)
		if isOver || left.height < height {
			p.cut(left, len(p.loose)-right.size)
		}
		if isOver || right.height < height {
			p.cut(right, len(p.loose))
		}
		left.size, left.height, p.edge = left.size+right.size, max(left.height, right.height), p.edge[:n-1]
	}
}

// cut makes a page of the heap that ends at some place, unless it is too small.
func (p *packer) cut(h *heap, end int) {
	if page := p.loose[end-h.size : end]; h.size >= p.pageBytes/4 && !page.isSingle() {
		p.stub = p.appendPage(p.stub[:0], page)
		p.loose = slices.Replace(p.loose, end-h.size, end, p.stub...)
		h.size, h.height = len(p.stub), h.height+1
	}
}

func (r run) isSingle() bool { return len(r) == 0 || len(r.first()) == len(r) }

// finish returns the leaves that are in no page. They are valid until the next add.
func (p *packer) finish() run {
	p.join(0)
	rest := p.loose
	p.loose, p.edge = p.loose[:0], p.edge[:0]
	return rest
}

// appendPage stores a run of several leaves as a new page, and appends its stub.
func (p *packer) appendPage(out []byte, page run) []byte {
	class := classEntries
	if page.first().isSubtree() {
		class = classStubs
	}
	top, _ := page.top()
	return withProofBytes(appendStub(out, leaf(page).key(), top, p.writer.Add(class, page), new(p.scratch.hold(page))), page)
}

// appendEntry appends an entry's leaf. A large value gets a page of its own, so that its neighbours are
// read and written without it.
func (p *packer) appendEntry(out, key, value []byte) []byte {
	if len(value) <= maxSmallValue {
		return append(appendLeafStart(out, key, uint16(len(value))), value...)
	}
	page := append(appendLeafStart(nil, key, largeMark), value...)
	return withProofBytes(appendStub(out, key, wholeKey, p.writer.Add(classValue, page), new(chain.Hash(sha256.Sum256(value)))), page)
}

// commit makes the pages durable, if they and the leaves that are in none have the wanted root.
func (p *packer) commit(rest run, want chain.Hash, note []byte, deltaBytes int) (*base, error) {
	root := slices.Clone(rest)
	if !rest.isSingle() {
		root = p.appendPage(nil, rest)
	}
	if got := p.scratch.hold(root); got != want {
		return nil, fmt.Errorf("%w: its entries have the root %v, not %v", pagestore.ErrDamaged, got, want)
	}
	edition, err := p.writer.Commit(codec.Encode(&checkpointNote{Root: chain.Bytes(root), Note: note}), deltaBytes)
	return &base{edition: edition, root: root}, err
}

// A checkpointNote is what the state stores beside its pages.
type checkpointNote struct{ Root, Note chain.Bytes }
