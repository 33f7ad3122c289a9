package state

import "slices"

// prefetchWidth is how many walks step together.
const prefetchWidth = 64

// Prefetch brings the paths of some keys into the processor's cache. It changes no result.
//
// One walk down a large tree waits for memory at nearly every step. Many walks that step in turn
// wait together.
func (d *Draft) Prefetch(keys [][]byte) {
	v := d.open()
	for batch := range slices.Chunk(keys, prefetchWidth) {
		d.tree.arena.prefetched = v.walkTogether(batch)
	}
}

// walkTogether returns a sum of what it read, which only keeps the compiler from dropping the reads.
func (v *view) walkTogether(keys [][]byte) (sum byte) {
	var nodes [prefetchWidth]ref
	for i := range keys {
		nodes[i] = v.root
	}
	for walking := v.root.isBranch(); walking; {
		// This pass only loads, so that no guess of the processor's depends on what it waits for.
		for _, node := range nodes[:len(keys)] {
			if node.isBranch() {
				sum += byte(v.branch(node).at)
			}
		}
		walking = false
		for i, key := range keys {
			if nodes[i].isBranch() {
				branch := v.branch(nodes[i])
				nodes[i], walking = branch.child[branch.at.side(key)], true
			}
		}
	}
	for _, node := range nodes[:len(keys)] {
		if node != none {
			sum += v.leaf(node)[0]
		}
	}
	return sum
}
