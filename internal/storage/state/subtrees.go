package state

import (
	"runtime"
	"slices"
	"sync/atomic"

	"harbor/internal/storage/aside"
)

// keysPerSubtree is few enough that their paths stay in a core's own cache from the walk to the planting.
const keysPerSubtree = 128

// A subtree is a part of a draft's trie, below stale branches, with the keys that are wanted from it.
type subtree struct {
	slot *ref
	keys [][]byte
}

// fetchBySubtree is fetchByLevel on all threads. Each has a draft of its own, whose root is that of one subtree after
// another. Those share no node.
func (d *Draft) fetchBySubtree(keys [][]byte) {
	t, subtrees := d.tree, d.divide(nil, &d.view.root, keys)
	threads := min(len(keys)/keysPerSubtree, len(subtrees), runtime.GOMAXPROCS(0))
	for len(t.loaders) < threads {
		own := &Tree{paging: t.paging}
		t.loaders = append(t.loaders, &Draft{tree: own, view: view{pages: &own.arena.pages}, workspace: new(workspace)})
	}
	shared := &lender{from: &t.arena}
	for _, loader := range t.loaders[:threads] {
		loader.number, loader.fuse = d.number, d.fuse
		loader.tree.arena.borrowFrom(shared)
	}
	var taken atomic.Int64
	aside.OnThreads(threads, func(number int) {
		loader := t.loaders[number]
		// The fuse keeps a failure.
		_ = Caught(func() {
			for next := int(taken.Add(1)) - 1; next < len(subtrees); next = int(taken.Add(1)) - 1 {
				loader.fetchInto(subtrees[next])
			}
		})
	})
	for _, loader := range t.loaders[:threads] {
		d.takeOver(loader)
	}
	d.Check()
}

// divide appends the subtrees that have few of some keys each, and makes the branches above them stale.
func (d *Draft) divide(subtrees []subtree, slot *ref, keys [][]byte) []subtree {
	switch node := *slot; {
	case len(keys) == 0:
		return subtrees
	case len(keys) <= keysPerSubtree || !node.isBranch():
		return append(subtrees, subtree{slot, keys})
	case !node.isStale():
		old := d.view.branch(node)
		d.newBranch(slot, old.at, old.child[0], old.child[1])
		d.replaced.branches = append(d.replaced.branches, node)
	}
	branch, left := d.view.branch(*slot), 0
	for i, key := range keys {
		keys[i], keys[left] = keys[left], key
		left += int(1 ^ branch.at.side(key))
	}
	return d.divide(d.divide(subtrees, branch.slot(0), keys[:left:left]), branch.slot(1), keys[left:])
}

func (d *Draft) fetchInto(part subtree) {
	d.view.root = *part.slot
	// What was loaded before a failure belongs to the trie too.
	defer func() { *part.slot = d.view.root }()
	d.fetchByLevel(part.keys)
}

// takeOver makes the draft's own what a loader has made, and empties that.
func (d *Draft) takeOver(loader *Draft) {
	d.made, d.madeStubs = append(d.made, loader.made...), append(d.madeStubs, loader.madeStubs...)
	d.replaced.branches = append(d.replaced.branches, loader.replaced.branches...)
	d.replaced.leaves = append(d.replaced.leaves, loader.replaced.leaves...)
	for batch := range slices.Chunk(loader.changes, batchWidth) {
		for _, c := range batch {
			d.changed.prefetch(c.tag)
		}
		for _, c := range batch {
			d.addChange(c)
		}
	}
	loader.tree.arena.giveBack()
	loader.reset()
	loader.replaced, loader.last = loader.replaced.emptied(), place{}
}
