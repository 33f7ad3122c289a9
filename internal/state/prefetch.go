package state

// PrefetchWidth is how many keys Prefetch should be given at a time.
const PrefetchWidth = 64

// Prefetch brings the paths of some keys into the processor's cache. It changes no result.
//
// One walk down a large tree waits for memory at nearly every step. Many walks that step in turn
// wait together.
func (d *Draft) Prefetch(keys [][]byte) {
	v := d.open()
	keys = keys[:min(len(keys), PrefetchWidth)]
	var nodes [PrefetchWidth]ref
	for i := range keys {
		nodes[i] = v.root
	}
	var sum byte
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
	d.tree.arena.prefetched = sum
}
