package state

import "harbor/internal/storage/pagestore"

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

// SetPageBytes lets a few entries make many pages.
func (t *Tree) SetPageBytes(size int) { t.paging.pageBytes = size }

// SetPageBytes lets a few entries make many pages.
func (i *Importer) SetPageBytes(size int) { i.packer.pageBytes = size }

// NodesReached counts the nodes of the committed trie, and those of its leaves that are no stubs.
func (t *Tree) NodesReached() (leaves, branches, entries int) {
	var visit func(ref)
	visit = func(node ref) {
		if node.isBranch() {
			branches++
			visit(t.arena.branch(node).child[0])
			visit(t.arena.branch(node).child[1])
		} else if node != none {
			leaves, entries = leaves+1, entries+count(!t.arena.leaf(node).isStub())
		}
	}
	visit(t.current.root)
	return leaves, branches, entries
}

// Indexed counts the keys that the writer finds without a walk.
func (t *Tree) Indexed() int { return t.leaves.entries }

// CacheBytes is the memory of all nodes that are not free.
func (t *Tree) CacheBytes() int { return t.arena.usedBytes() }

// PageSizes returns the sizes of the pages that the last checkpoint's root leads to, and counts the pages that the files hold.
func (t *Tree) PageSizes() (sizes []int, stored int) {
	t.paging.takeUpCheckpoint()
	var visit func(run)
	visit = func(r run) {
		for l := range r.leaves {
			if l.isStub() {
				page, err := t.paging.base.read(l, new(pagestore.Buffer))
				new(fuse).must(err)
				sizes = append(sizes, len(page))
				visit(page)
			}
		}
	}
	visit(t.paging.base.root)
	var buffer pagestore.Buffer
	for number := range pagestore.Number(1 << 15) {
		page, _ := t.paging.base.edition.Read(number, &buffer)
		stored += count(len(page) > 0)
	}
	return sizes, stored
}
