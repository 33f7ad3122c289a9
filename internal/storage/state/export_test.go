package state

// NodesInUse counts the places that are on no free list.
func (t *Tree) NodesInUse() (leaves, branches int) {
	a := &t.arena
	free := map[ref]int{}
	for _, list := range a.freeLeaves {
		for _, node := range list {
			free[node]++
		}
	}
	for node := none + 1; node < a.nextUnit; {
		// A page is zero past its last leaf. So is an empty key with an empty value, which only a
		// free list or the trie tells apart.
		if size := a.leaf(node).size(); size > leafHeader || free[node] > 0 || t.current.get(nil).next == node {
			leaves += 1 - free[node]
		}
		node += unitsFor(a.leaf(node).size())
	}
	return leaves, int(a.nextBranch) - len(a.freeBranches)
}

// Places returns how many places the tree has ever taken from its pages.
func (t *Tree) Places() int {
	return int(t.arena.nextBranch) + int(t.arena.nextUnit) + len(t.arena.blobs)
}

// TagOf lets a test find keys that the index cannot tell apart.
var TagOf = tagOf
