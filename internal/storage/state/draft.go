package state

import (
	"bytes"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
)

// A Draft is the committed state with changes that nobody else sees. It ends with its Commit, its
// Discard or another draft's Commit; after that only Discard may be called. What it returns must
// not be changed, and is valid until its next change.
type Draft struct {
	// tree is nil once the draft has ended.
	tree *Tree
	view view
	// replaced lists the committed nodes that the draft no longer holds.
	replaced []ref
	// path holds the branches above the leaf traced, from the root down. A change clears traced.
	path   []ref
	traced ref
	// written finds the leaves of busy keys without a walk.
	written writtenLeaves
}

func (d *Draft) open() *view {
	if d.tree == nil {
		panic("state: a draft is used after its end")
	}
	return &d.view
}

// Get returns the value at key.
func (d *Draft) Get(key []byte) (value []byte, found bool) {
	v := d.open()
	if leaf := v.leafWith(*d.written.slot(key), key); leaf != nil {
		return v.value(leaf), true
	}
	return valueOf(v.entry(v.match(key, d.trace(key))))
}

// Seek returns the first entry whose key starts with prefix and is not before from.
func (d *Draft) Seek(prefix, from []byte) (key, value []byte, found bool) {
	v := d.open()
	return v.entry(v.seek(prefix, from))
}

// Set stores a copy of an entry, and appends the value that the key had, if any, to old. It panics
// on a key over app.MaxKeyBytes or a value over app.MaxValueBytes.
func (d *Draft) Set(key, value, old []byte) (previous []byte, existed bool) {
	if err := checkEntry(key, value); err != nil {
		panic("state: " + err.Error())
	}
	v, slot := d.open(), d.written.slot(key)
	if leaf := v.leafWith(*slot, key); leaf != nil && !leaf.isLarge() && len(leaf.content()) == len(value) {
		old = append(old, leaf.content()...)
		copy(leaf.content(), value)
		return old, true
	}
	arena, nearest := &d.tree.arena, d.trace(key)
	leaf := v.leafWith(nearest, key)
	if leaf != nil && bytes.Equal(v.value(leaf), value) {
		return append(old, value...), true
	}
	*slot = arena.newLeaf(key, value) | ownFlag
	switch {
	case nearest == none:
		v.root = *slot
	case leaf == nil:
		d.insert(key, *slot, nearest)
	default:
		d.hang(len(d.path), key, *slot)
		old = append(old, v.value(leaf)...)
		d.drop(nearest)
	}
	return old, leaf != nil
}

// Delete removes an entry, and appends the value that it had, if any, to old.
func (d *Draft) Delete(key, old []byte) (previous []byte, existed bool) {
	v, nearest := d.open(), d.trace(key)
	if v.leafWith(nearest, key) == nil {
		return old, false
	}
	*d.written.slot(key) = none
	if depth := len(d.path) - 1; depth < 0 {
		d.hang(0, key, none)
	} else {
		parent := v.branch(d.path[depth])
		d.hang(depth, key, parent.child[1-parent.at.side(key)])
		d.drop(d.path[depth])
	}
	old = append(old, v.value(v.leaf(nearest))...)
	d.drop(nearest)
	return old, true
}

// Root returns the hash of the draft's state. It hashes only what has changed since the last call.
func (d *Draft) Root() chain.Hash {
	v := d.open()
	d.rehash()
	return v.hashOf(v.root)
}

// Commit makes the draft the committed state, and ends every draft of the tree.
func (d *Draft) Commit() {
	v, t := d.open(), d.tree
	d.rehash()
	d.disown()
	t.current.replaced = d.replaced
	t.past = append(t.past, t.current)
	t.publish(v.root)
	d.end()
	for len(t.drafts) > 0 {
		t.drafts[0].Discard()
	}
	t.reclaim()
}

// Discard drops the draft's changes. It does nothing to a draft that has ended.
func (d *Draft) Discard() {
	if d.tree == nil {
		return
	}
	d.freeOwn(d.view.root)
	d.tree.spare = d.replaced[:0]
	d.end()
}

func (d *Draft) end() {
	d.tree.drafts = slices.DeleteFunc(d.tree.drafts, func(other *Draft) bool { return other == d })
	*d = Draft{}
}

func checkEntry(key, value []byte) error {
	if len(key) > app.MaxKeyBytes || len(value) > app.MaxValueBytes {
		return fmt.Errorf("an entry has a key of %d bytes and a value of %d, but the limits are %d and %d",
			len(key), len(value), app.MaxKeyBytes, app.MaxValueBytes)
	}
	return nil
}

// trace is descend, but leaves the way in path. Most writes follow a read of the same key, and need
// not walk again.
func (d *Draft) trace(key []byte) ref {
	if d.view.leafWith(d.traced, key) != nil {
		return d.traced
	}
	node, path := d.view.root, d.path[:0]
	for node.isBranch() {
		branch := d.view.branch(node)
		path, node = append(path, node), branch.child[branch.at.side(key)]
	}
	d.path, d.traced = path, node
	return node
}

// insert adds the leaf of a new key, under a new branch where the key parts from the traced path.
func (d *Draft) insert(key []byte, leaf, nearest ref) {
	fork := firstDifference(key, d.view.leaf(nearest).key())
	depth, sibling := len(d.path), nearest
	for depth > 0 && d.view.branch(d.path[depth-1]).at > fork {
		depth--
		sibling = d.path[depth]
	}
	children := [2]ref{sibling, sibling}
	children[fork.side(key)] = leaf
	d.hang(depth, key, d.tree.arena.newBranch(fork, children)|ownFlag)
}

// hang puts node at some depth of the traced path. The committed branches above it are copied, and
// the draft's own are changed in place.
func (d *Draft) hang(depth int, key []byte, node ref) {
	d.traced = none
	for _, parent := range slices.Backward(d.path[:depth]) {
		branch := d.view.branch(parent)
		if !parent.isOwn() {
			children := branch.child
			children[branch.at.side(key)] = node
			node = d.tree.arena.newBranch(branch.at, children) | ownFlag
			d.replaced = append(d.replaced, parent)
			continue
		}
		branch.child[branch.at.side(key)] = node
		if branch.stale {
			return
		}
		branch.stale, node = true, parent
	}
	d.view.root = node
}

// drop disposes of a node that the draft no longer holds.
func (d *Draft) drop(node ref) {
	if node.isOwn() {
		d.tree.arena.free(node)
	} else {
		d.replaced = append(d.replaced, node)
	}
}

// disown turns the draft's own nodes into committed ones, level by level as rehash does.
func (d *Draft) disown() {
	arena := &d.tree.arena
	own := arena.queue[:0]
	visit := func(node *ref) {
		if node.isOwnBranch() {
			own = append(own, *node)
		}
		*node &^= ownFlag
	}
	visit(&d.view.root)
	for done := 0; done < len(own); {
		branch := arena.branch(own[done])
		done++
		visit(&branch.child[0])
		visit(&branch.child[1])
	}
	arena.queue = own
}

func (d *Draft) freeOwn(node ref) {
	if !node.isOwn() {
		return
	}
	if node.isBranch() {
		branch := d.view.branch(node)
		d.freeOwn(branch.child[0])
		d.freeOwn(branch.child[1])
	}
	d.tree.arena.free(node)
}
