package state

import "slices"

// batchWidth is how many independent reads are started together. One read of a large tree waits
// about 190 ns for memory, and many in a tight loop about 10 ns each.
const batchWidth = 64

// keep stops the compiler from dropping the reads that were added up. Go has no instruction that
// only prefetches.
//
//go:noinline
func keep[T any](T) {}

// count is 1 for true. It compiles to no jump, so the processor has nothing to guess wrongly.
func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Prefetch brings the entries of some keys into the processor's cache, and reads those that are only
// on disk side by side. It changes no result.
func (d *Draft) Prefetch(keys [][]byte) {
	d.Warm(keys)
	if d.tree.paging != nil && !d.isSealed {
		d.fetch(keys)
	}
}

// Warm is Prefetch without the disk.
func (d *Draft) Warm(keys [][]byte) {
	d.open()
	for batch := range slices.Chunk(keys, batchWidth) {
		d.prefetchEntries(batch)
	}
}

// prefetchEntries takes each step for all keys before the next: their slots, their changes, and their leaves.
func (d *Draft) prefetchEntries(keys [][]byte) {
	var tags, changes [batchWidth]uint32
	var room [batchWidth]ref
	for i, key := range keys {
		tags[i] = tagOf(key)
	}
	for _, tag := range tags[:len(keys)] {
		d.tree.leaves.prefetch(tag)
		d.changed.prefetch(tag)
	}
	changed, leaves := changes[:0], room[:0]
	for _, tag := range tags[:len(keys)] {
		if number := d.changed.first(tag); number != 0 {
			changed = append(changed, number)
		} else if node := d.tree.leaves.first(tag); node != 0 {
			leaves = append(leaves, ref(node))
		}
	}
	unchanged := len(leaves)
	for _, number := range changed {
		leaves = append(leaves, d.changes[number-1].newest)
	}
	d.view.prefetchLeaves(leaves)
	if unchanged > 0 {
		// A first write of a key takes a free leaf, most likely of the size that it had.
		free := d.tree.arena.freeLeaves[unitsFor(d.view.leaf(leaves[0]).size())]
		d.view.prefetchLeaves(free[len(free)-min(len(free), unchanged):])
	}
}

// Prefetch brings the ways to some keys into the processor's cache, and has the disk fetch their pages. A reader
// has no index, and walks.
func (v *Version) Prefetch(keys [][]byte) {
	for batch := range slices.Chunk(keys, batchWidth) {
		view := &v.held().view
		view.prefetchPaths(batch, view.prefetchLeafStarts)
		if base := v.generation.base; base != nil {
			order := base.edition.Order()
			for _, key := range batch {
				if stub := view.stubAt(view.descend(key)); stub != nil {
					order.Add(stub.page())
				}
			}
			order.Send()
		}
	}
}

// prefetchLeaves reads both ends of as much as a usual leaf takes, which may lie in two cache lines.
func (p *pages) prefetchLeaves(leaves []ref) {
	const usualBytes = 32
	var sum byte
	for _, node := range leaves {
		l := p.leaf(node)
		sum += l[0] + l[min(usualBytes, len(l))-1]
	}
	keep(sum)
}

// prefetchLeafStarts is for a reader beside the writer, which may be filling the bytes after a short leaf.
func (p *pages) prefetchLeafStarts(leaves []ref) {
	var sum byte
	for _, node := range leaves {
		sum += p.leaf(node)[0]
	}
	keep(sum)
}

// prefetchPaths walks towards at most batchWidth keys, one step of each in turn.
func (v *view) prefetchPaths(keys [][]byte, atEnds func(leaves []ref)) {
	if len(keys) > 1 && v.root.isBranch() {
		v.walkAll(keys, atEnds)
	}
}

// walkAll shows atEnds the leaf that each key leads to. The trie must not be empty.
func (v *view) walkAll(keys [][]byte, atEnds func(leaves []ref)) {
	var nodes [batchWidth]ref
	for i := range keys {
		nodes[i] = v.root
	}
	for walking := true; walking; {
		// This pass only loads, so that no guess of the processor's depends on what it waits for.
		var sum position
		for _, node := range nodes[:len(keys)] {
			if node.isBranch() {
				sum += v.branch(node).at
			}
		}
		keep(sum)
		walking = false
		for i, key := range keys {
			if nodes[i].isBranch() {
				branch := v.branch(nodes[i])
				nodes[i], walking = branch.child[branch.at.side(key)], true
			}
		}
	}
	atEnds(nodes[:len(keys)])
}

func (p *pages) prefetchHashes(branches []ref) {
	var sum byte
	for _, node := range branches {
		sum += p.branchHash(node)[0]
	}
	keep(sum)
}

func (p *pages) prefetchBranches(branches []ref) {
	var sum position
	for _, node := range branches {
		sum += p.branch(node).at
	}
	keep(sum)
}
