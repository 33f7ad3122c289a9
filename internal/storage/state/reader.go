package state

import "bytes"

// A reader looks through stubs without changing the trie that holds them, so any goroutine may have one.
// It keeps no page, and what it returns from one is a copy.
type reader struct {
	base *base
	fuse *fuse
	// reached is nil unless a proof is wanted.
	reached reach
	// trustsChecksums spares below the hashing of its page.
	trustsChecksums bool
}

// below shows visit the trie that a stub stands for.
func (r reader) below(stub leaf, visit func(*view)) {
	s := newScratch()
	defer s.release()
	open := s.open
	if r.trustsChecksums {
		open = s.openUnhashed
	}
	r.fuse.must(open(r.base, stub))
	visit(&s.view)
}

func (r reader) get(v *view, key []byte) (value []byte, found bool) {
	l := v.get(key)
	if stub := v.stubAt(l.nearest); stub != nil && r.enters(stub, key) {
		r.below(stub, func(inner *view) {
			value, found = r.get(inner, key)
			value = bytes.Clone(value)
		})
		return value, found
	}
	r.reached.add(v, l)
	return valueOf(v.entry(l))
}

// enters reports whether a lookup that has come to a stub must go on. A proof ends in a real entry, even
// where the stub's key shows that the wanted one is absent.
func (r reader) enters(stub leaf, key []byte) bool {
	return stub.hides(key) || r.reached != nil && stub.isSubtree()
}

func (r reader) seek(v *view, prefix, from []byte) (key, value []byte, found bool) {
	from = startOf(prefix, from)
	key, value, found, _ = r.seekFrom(v, prefix, from)
	return key, value, found
}

// seekFrom also reports whether the trie has any key that is not before from.
func (r reader) seekFrom(v *view, prefix, from []byte) (key, value []byte, found, hasNext bool) {
	l := v.seek(prefix, from)
	switch stub := v.stubAt(l.nearest); {
	case stub == nil || !stub.isSubtree():
		r.reached.add(v, lookup{nearest: l.nearest})
	case stub.hides(from):
		r.below(stub, func(inner *view) {
			key, value, found, hasNext = r.seekFrom(inner, prefix, from)
			key, value = bytes.Clone(key), bytes.Clone(value)
		})
		if hasNext {
			return key, value, found, true
		}
		l.next = v.successor(from, wholeKey)
	case r.reached != nil:
		r.get(v, from)
	}
	key, value, found = r.first(v, l.next, prefix)
	return key, value, found, l.next != none
}

// first returns the first entry at a leaf, if its key starts with prefix.
func (r reader) first(v *view, node ref, prefix []byte) (key, value []byte, found bool) {
	l := lookup{next: node, found: node != none && bytes.HasPrefix(v.leaf(node).key(), prefix)}
	if stub := v.stubAt(node); stub != nil && (l.found || r.reached != nil && stub.isSubtree()) {
		r.below(stub, func(inner *view) {
			key, value, found = r.first(inner, inner.leftmost(inner.root), prefix)
			key, value = bytes.Clone(key), bytes.Clone(value)
		})
		return key, value, found
	}
	r.reached.add(v, l)
	return v.entry(l)
}

// walk yields the entries below a node in order of key, and reports whether more are wanted.
func (r reader) walk(v *view, node ref, yield func(key, value []byte) bool) (more bool) {
	if node.isBranch() {
		return r.walk(v, v.branch(node).child[0], yield) && r.walk(v, v.branch(node).child[1], yield)
	}
	if stub := v.stubAt(node); stub != nil {
		s := newScratch()
		defer s.release()
		r.fuse.must(s.open(r.base, stub))
		r.base.order(s.opened, 0)
		return r.walk(&s.view, s.root, yield)
	}
	return node == none || yield(v.leaf(node).key(), v.value(v.leaf(node)))
}

// entries is walk for a caller that may keep what it is shown.
func (r reader) entries(v *view, yield func(key, value []byte) bool) {
	if r.base == nil {
		r.walk(v, v.root, yield)
		return
	}
	r.walk(v, v.root, func(key, value []byte) bool { return yield(bytes.Clone(key), bytes.Clone(value)) })
}

// skim is walk without hashes.
func (r reader) skim(v *view, node ref, yield func(key, value []byte) bool) (more bool) {
	if node.isBranch() {
		return r.skim(v, v.branch(node).child[0], yield) && r.skim(v, v.branch(node).child[1], yield)
	}
	if stub := v.stubAt(node); stub != nil {
		return r.skimBelow(stub, yield)
	}
	return r.walk(v, node, yield)
}

func (r reader) skimBelow(stub leaf, yield func(key, value []byte) bool) (more bool) {
	s := newScratch()
	defer s.release()
	found, _, err := r.base.find(stub, &s.buffer)
	r.fuse.must(r.base.report(err))
	r.base.order(found, 0)
	for l := range found.leaves {
		if l.isStub() && !r.skimBelow(l, yield) || !l.isStub() && !yield(l.key(), l.stored()) {
			return false
		}
	}
	return true
}
