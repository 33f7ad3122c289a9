package state

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"harbor/chain"
	"harbor/internal/storage/pagestore"
)

// A base is the state on disk as one checkpoint left it. Any goroutine may read it.
//
// What a stub stands for has not changed since some checkpoint, so it is the same in every later base, up
// to the generation that holds the stub.
type base struct {
	edition *pagestore.Edition
	// root is one leaf, or nothing for an empty state.
	root run
	// generation is the number of the one that was saved.
	generation uint64
	// onFailure may be nil.
	onFailure func(error)
	// wanted is shared by all of a tree's bases. It holds the last caller of AwaitSaved until a checkpoint begins.
	wanted *atomic.Pointer[chan *Saved]
}

func (b *base) report(err error) error {
	if err != nil && b.onFailure != nil {
		b.onFailure(err)
	}
	return err
}

func damagedBelow(stub leaf) error {
	return fmt.Errorf("%w: the pages do not hold the entries that belong from key %x on", pagestore.ErrDamaged, stub.key())
}

// read returns the page that a stub in another page names.
func (b *base) read(stub leaf, buffer *pagestore.Buffer) (run, error) {
	page, err := b.edition.Read(stub.page(), buffer)
	if err != nil {
		return nil, err
	}
	if top, ok := run(page).top(); !ok || top != stub.top() || !stub.hides(leaf(page).key()) {
		return nil, damagedBelow(stub)
	}
	return page, nil
}

// find returns the leaves that a stub in memory stands for, and the page that holds them.
func (b *base) find(stub leaf, buffer *pagestore.Buffer) (run, pagestore.Number, error) {
	number := stub.page()
	page, err := b.edition.Read(number, buffer)
	// A page is a whole subtree, so any that lies around the stub is as good a start as the root.
	if top, ok := run(page).top(); !ok || top > stub.top() || sharedBits(leaf(page).key(), stub.key()) < top {
		page = b.root
	}
	for err == nil {
		part := run(page).partFor(stub)
		if len(part) == 0 {
			return nil, 0, damagedBelow(stub)
		}
		if first := part.first(); len(first) < len(part) || !first.isStub() {
			return part, number, nil
		}
		number = leaf(part).page()
		page, err = b.read(bytes.Clone(part), buffer)
	}
	return nil, 0, err
}

// partFor returns the leaves of a run that lie below a stub, or else the one that lies around it.
func (r run) partFor(stub leaf) run {
	key, top, start, end := stub.key(), stub.top(), 0, 0
	for l := range r.leaves {
		if sharedBits(key, l.key()) < top && !l.hides(key) {
			if end > start {
				break
			}
			start += len(l)
		}
		end += len(l)
	}
	return r[start:end]
}

// A scratch holds one run as a trie of its own, with its hashes.
type scratch struct {
	view
	// opened is the run that open found, and page where it came from.
	opened   run
	page     pagestore.Number
	arena    arena
	rehasher rehasher
	buffer   pagestore.Buffer
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func newScratch() *scratch  { return scratches.Get().(*scratch) }
func (s *scratch) release() { scratches.Put(s) }

// hold replaces the trie, and returns the new one's hash.
func (s *scratch) hold(r run) chain.Hash {
	s.arena.empty()
	s.view = view{&s.arena.pages, s.rehasher.rehash(&s.arena, s.arena.plant(r), nil)}
	return s.hashOf(s.root)
}

// open holds what a stub stands for. It checks that against the stub's hash, and so against the state's root.
func (s *scratch) open(b *base, stub leaf) error {
	found, page, err := b.find(stub, &s.buffer)
	if s.opened, s.page = found, page; err == nil && s.hold(found) != stub.stubHash() {
		err = damagedBelow(stub)
	}
	return b.report(err)
}

// openUnhashed is open without the check. The trie then has no hashes.
func (s *scratch) openUnhashed(b *base, stub leaf) (err error) {
	s.opened, s.page, err = b.find(stub, &s.buffer)
	s.arena.empty()
	s.view = view{&s.arena.pages, s.arena.plant(s.opened)}
	return b.report(err)
}

// order has the disk fetch the pages of those stubs of a run that stand for at least so many bytes of proof.
func (b *base) order(r run, leastBytes int) {
	order := b.edition.Order()
	for l := range r.leaves {
		if l.isStub() && l.proofBytes() >= leastBytes {
			order.Add(l.page())
		}
	}
	order.Send()
}
