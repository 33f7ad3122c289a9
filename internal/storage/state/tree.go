package state

import (
	"slices"
	"sync"
	"sync/atomic"

	"harbor/chain"
)

// A Tree is a ledger's committed state. Pin and Root are safe on any goroutine. Draft, and all the
// methods of all its drafts, belong to one goroutine at a time: the writer.
type Tree struct {
	arena arena
	// paging is nil for a tree that is in memory alone.
	paging *paging
	// leaves finds the committed leaf of a key without a walk, once unindexed has been entered. So a
	// commit does not wait for it.
	leaves    index
	unindexed *workspace
	rehasher  rehasher
	drafts    []*Draft
	// loaders are the threads of fetchBySubtree.
	loaders []*Draft
	// past holds, oldest first, the generations whose nodes a Version may still reach.
	past []*generation
	// The next draft fills these again.
	spareWork  *workspace
	spareNodes nodes

	// mutex makes sure that nobody pins a generation once the writer has replaced it.
	mutex   sync.Mutex
	current *generation
}

// A generation is the state after one commit.
type generation struct {
	view
	// number counts the commits since the tree was made or opened.
	number uint64
	// base holds what the stubs stand for.
	base *base
	hash chain.Hash
	pins atomic.Int32
	// replaced lists the nodes that this generation has and the next has not.
	replaced nodes
}

type nodes struct{ branches, leaves []ref }

func (n nodes) emptied() nodes { return nodes{n.branches[:0], n.leaves[:0]} }

// New returns an empty tree.
func New() *Tree {
	t := new(Tree)
	t.publish(none, 0)
	return t
}

// Root returns the hash of the committed state.
func (t *Tree) Root() chain.Hash {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current.hash
}

// Draft starts a set of changes to the committed state. Several may be open at once.
func (t *Tree) Draft() *Draft { return t.draftOn(nil, t.current.root, t.current.number+1) }

func (t *Tree) draftOn(parent *Draft, root ref, number uint64) *Draft {
	t.indexLastCommit()
	t.reclaim()
	d := &Draft{tree: t, parent: parent, number: number, fuse: new(fuse), view: view{&t.arena.pages, root}, workspace: t.spareWork, replaced: t.spareNodes}
	if d.workspace == nil {
		d.workspace = new(workspace)
	}
	t.drafts, t.spareWork, t.spareNodes = append(t.drafts, d), nil, nodes{}
	return d
}

func (t *Tree) discardDraftsOn(parent *Draft) {
	// A draft is listed after its parent, so a discard leaves all earlier ones in their places.
	for i := len(t.drafts) - 1; i >= 0; i-- {
		if t.drafts[i].parent == parent {
			t.drafts[i].discard()
		}
	}
}

func (t *Tree) indexLastCommit() {
	if t.unindexed == nil {
		return
	}
	for batch := range slices.Chunk(t.unindexed.changes, batchWidth) {
		for i := range batch {
			t.leaves.prefetch(batch[i].tag)
		}
		for _, c := range batch {
			t.leaves.replace(c.tag, uint32(c.committed), uint32(c.linked))
		}
	}
	t.recycle(t.unindexed)
	t.unindexed = nil
}

// recycle keeps the larger of two workspaces, unless it is far larger than a block needs.
func (t *Tree) recycle(w *workspace) {
	if size := cap(w.changes); size <= maxSpareChanges && (t.spareWork == nil || size > cap(t.spareWork.changes)) {
		w.reset()
		t.spareWork = w
	}
}

// Pin returns the committed state, which stays as it is until it is released. Until then nothing
// that later commits replace is freed (about 2 MB a block at full load), so release it soon.
func (t *Tree) Pin() *Version {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current.pin()
}

func (t *Tree) publish(root ref, number uint64) {
	frozen := t.arena.pages
	next := &generation{view: view{&frozen, root}, number: number, hash: frozen.hashOf(root)}
	if t.paging != nil {
		next.base = t.paging.base
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current = next
}

// reclaim frees the replaced nodes of every generation that is older than the oldest pinned one.
func (t *Tree) reclaim() {
	done := 0
	for ; done < len(t.past) && t.past[done].pins.Load() == 0; done++ {
		replaced := t.past[done].replaced
		t.arena.freeBranches = append(t.arena.freeBranches, replaced.branches...)
		for batch := range slices.Chunk(replaced.leaves, batchWidth) {
			t.arena.prefetchLeaves(batch)
			for _, node := range batch {
				t.arena.freeLeaf(node)
			}
		}
		t.spareNodes = replaced.emptied()
	}
	t.past = slices.Delete(t.past, 0, done)
	if p := t.paging; p != nil {
		oldest := t.current
		if len(t.past) > 0 {
			oldest = t.past[0]
		}
		p.takeUpCheckpoint()
		p.closeBefore(oldest.base)
	}
}

func (g *generation) pin() *Version {
	g.pins.Add(1)
	return &Version{generation: g}
}

// A Version is a committed state that never changes. Any number of goroutines may read it while
// commits go on. What it returns must not be changed, and is valid until Release. A read that
// fails panics with a ReadError.
type Version struct {
	fuse
	generation *generation
	released   atomic.Bool

	trustsChecksums bool
}

// TrustChecksums has Get and Seek check a page only by its checksum, which takes a third of the time. It is for
// a reader whose findings a block checks again, and comes before any read.
func (v *Version) TrustChecksums() { v.trustsChecksums = true }

func (v *Version) held() *generation {
	if v.released.Load() {
		panic("state: a version is used after its release")
	}
	v.Check()
	return v.generation
}

func (v *Version) reader(reached reach) reader {
	return reader{v.generation.base, &v.fuse, reached, v.trustsChecksums && reached == nil}
}

// Get returns the value at key.
func (v *Version) Get(key []byte) (value []byte, found bool) {
	return v.reader(nil).get(&v.held().view, key)
}

// Seek returns the first entry whose key starts with prefix and is not before from.
func (v *Version) Seek(prefix, from []byte) (key, value []byte, found bool) {
	return v.reader(nil).seek(&v.held().view, prefix, from)
}

// Entries yields every entry in order of key.
func (v *Version) Entries(yield func(key, value []byte) bool) {
	if c := v.cutter(0, checked); c.reader.base == nil {
		c.walk(c.view.root, 0, yield)
	} else {
		c.reader.entries(c.view, yield)
	}
}

// Root returns the hash of the state.
func (v *Version) Root() chain.Hash { return v.generation.hash }

// Pin returns another hold on the same state, which is released on its own. It must not race with
// the release of v.
func (v *Version) Pin() *Version { return v.held().pin() }

// Release ends the hold. A second call does nothing.
func (v *Version) Release() {
	if !v.released.Swap(true) {
		v.generation.pins.Add(-1)
		v.checkKnown()
	}
}
