package state

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/shorthash"
	"harbor/internal/storage/aside"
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
	// unhashed lists the pages whose stubs in loose still have a ticket for a hash, and copies holds those pages.
	unhashed []unhashedPage
	copies   run
}

type unhashedPage struct {
	start, end int
	hash       chain.Hash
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
		if h.height > 0 || len(p.unhashed) == mostUnhashed {
			p.hashPages()
		}
		p.stub = p.appendPage(p.stub[:0], page, ticket(byte(len(p.unhashed))))
		p.unhashed = append(p.unhashed, unhashedPage{start: len(p.copies), end: len(p.copies) + len(page)})
		p.copies = append(p.copies, page...)
		p.loose = slices.Replace(p.loose, end-h.size, end, p.stub...)
		h.size, h.height = len(p.stub), h.height+1
	}
}

// A ticket gives a place in unhashed. No real hash has so many zeros.
func ticket(place byte) *chain.Hash { return &chain.Hash{place} }

// mostUnhashed is as many as there are tickets. Two pages of stubs name fewer.
const mostUnhashed = 256

// hashPages completes the stubs in loose. Hashing is two thirds of an import, so it waits until several threads can share it.
func (p *packer) hashPages() {
	if len(p.unhashed) == 0 {
		return
	}
	const pagesPerThread = 16
	aside.InShares(len(p.unhashed), pagesPerThread, func(first, end int) {
		s := newScratch()
		defer s.release()
		for i := first; i < end; i++ {
			page := &p.unhashed[i]
			page.hash = s.hold(p.copies[page.start:page.end])
		}
	})
	for l := range p.loose.leaves {
		if l.isSubtree() && *l.digest() == *ticket(l.digest()[0]) {
			*l.digest() = p.unhashed[l.digest()[0]].hash
		}
	}
	p.unhashed, p.copies = p.unhashed[:0], p.copies[:0]
}

func (r run) isSingle() bool { return len(r) == 0 || len(r.first()) == len(r) }

// close completes every branch and stub, and returns the leaves that are in no page.
func (p *packer) close() run {
	p.join(0)
	p.hashPages()
	return p.loose
}

// finish is close, and starts afresh. The leaves are valid until the next add.
func (p *packer) finish() run {
	rest := p.close()
	p.loose, p.edge = p.loose[:0], p.edge[:0]
	return rest
}

// appendPage stores a run of several leaves as a new page, and appends its stub.
func (p *packer) appendPage(out []byte, page run, hash *chain.Hash) []byte {
	class := classEntries
	if page.first().isSubtree() {
		class = classStubs
	}
	top, _ := page.top()
	return withProofBytes(appendStub(out, leaf(page).key(), top, p.writer.Add(class, page), hash), page)
}

// appendEntry appends an entry's leaf. A large value gets a page of its own, so that its neighbours are
// read and written without it.
func (p *packer) appendEntry(out, key, value []byte) []byte {
	if len(value) <= maxSmallValue {
		return append(appendLeafStart(out, key, uint16(len(value))), value...)
	}
	page := append(appendLeafStart(nil, key, largeMark), value...)
	return withProofBytes(appendStub(out, key, wholeKey, p.writer.Add(classValue, page), new(chain.Hash(shorthash.Sum(value)))), page)
}

// commit makes the pages durable, if they and the leaves that are in none have the wanted root.
func (p *packer) commit(rest run, want chain.Hash, note []byte, deltaBytes int) (*base, error) {
	root := slices.Clone(rest)
	if !rest.isSingle() {
		root = p.appendPage(nil, rest, new(p.scratch.hold(rest)))
	}
	if got := p.scratch.hold(root); got != want {
		return nil, fmt.Errorf("%w: its entries have the root %v, not %v", pagestore.ErrDamaged, got, want)
	}
	edition, err := p.writer.Commit(codec.Encode(&checkpointNote{Root: chain.Bytes(root), Note: note}), deltaBytes)
	return &base{edition: edition, root: root}, err
}

// A checkpointNote is what the state stores beside its pages.
type checkpointNote struct{ Root, Note chain.Bytes }
