package state

import "slices"

// reshape adds the draft's new keys to its trie, and takes the deleted ones out.
func (d *Draft) reshape() {
	if len(d.reshaping) == 0 {
		return
	}
	var keys [batchWidth][]byte
	for batch := range slices.Chunk(d.reshaping, batchWidth) {
		for i, number := range batch {
			keys[i] = d.view.leaf(d.changes[number].newest).key()
		}
		d.view.prefetchPaths(keys[:len(batch)], d.view.prefetchLeaves)
		for i, number := range batch {
			switch c := &d.changes[number]; {
			case c.deleted && c.linked != none:
				d.remove(keys[i])
				d.forget(c, &c.linked)
			case !c.deleted && c.linked == none:
				d.insert(keys[i], c.newest)
				c.linked = c.newest
			}
		}
	}
	d.reshaping = d.reshaping[:0]
}

// trace returns the leaf that the bits of a key lead to, and leaves the way there in path.
func (d *Draft) trace(key []byte) ref {
	node, path := d.view.root, d.path[:0]
	for node.isBranch() {
		branch := d.view.branch(node)
		path, node = append(path, node), branch.child[branch.at.side(key)]
	}
	d.path = path
	return node
}

// insert adds the leaf of a new key, under a new branch where the key parts from the trie.
func (d *Draft) insert(key []byte, leaf ref) {
	sibling := d.trace(key)
	if sibling == none {
		d.view.root = leaf
		return
	}
	fork, depth := firstDifference(key, d.view.leaf(sibling).key()), len(d.path)
	for depth > 0 && d.view.branch(d.path[depth-1]).at > fork {
		depth--
		sibling = d.path[depth]
	}
	children := [2]ref{sibling, sibling}
	children[fork.side(key)] = leaf
	d.newBranch(d.slotAt(depth, key), fork, children[0], children[1])
}

// remove takes out the leaf of a key, whose sibling takes the place of their parent.
func (d *Draft) remove(key []byte) {
	d.trace(key)
	depth := len(d.path) - 1
	if depth < 0 {
		d.view.root = none
		return
	}
	parent := d.view.branch(d.path[depth])
	*d.slotAt(depth, key) = parent.child[1-parent.at.side(key)]
	d.replaced.branches = append(d.replaced.branches, d.path[depth]&^staleFlag)
}

// slotAt makes the traced path stale down to some depth, and returns what names the node there.
func (d *Draft) slotAt(depth int, key []byte) *ref {
	from := depth
	for from > 0 && !d.path[from-1].isStale() {
		from--
	}
	slot := &d.view.root
	if from > 0 {
		branch := d.view.branch(d.path[from-1])
		slot = &branch.child[branch.at.side(key)]
	}
	for _, node := range d.path[from:depth] {
		old := d.view.branch(node)
		copied := d.newBranch(slot, old.at, old.child[0], old.child[1])
		d.replaced.branches = append(d.replaced.branches, node)
		slot = copied.slot(old.at.side(key))
	}
	return slot
}

// newBranch puts a stale branch in a slot.
func (d *Draft) newBranch(slot *ref, at position, left, right ref) *branch {
	node := d.tree.arena.newBranch(at, left, right)
	*slot, d.made = node|staleFlag, append(d.made, node)
	return d.view.branch(node)
}

// relink gives the keys of the reshaped trie their newest leaves, and brings its hashes up to date.
func (d *Draft) relink() {
	leaves := d.leaves[:0]
	for _, number := range d.unlinked {
		c := &d.changes[number]
		if c.waiting = false; !c.deleted {
			d.forget(c, &c.linked)
			c.linked, leaves = c.newest, append(leaves, c.newest)
		}
	}
	d.leaves, d.unlinked = leaves, d.unlinked[:0]
	r := &d.tree.rehasher
	d.view.root = r.rehash(&d.tree.arena, d.view.root, leaves)
	d.made, d.replaced.branches = append(d.made, r.copies...), append(d.replaced.branches, r.sources...)
}
