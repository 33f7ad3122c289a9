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
	arena  arena
	drafts []*Draft
	// past holds, oldest first, the generations whose nodes a Version may still reach.
	past []*generation
	// spare is a used list of replaced nodes, which the next draft fills again.
	spare []ref

	// mutex makes sure that nobody pins a generation once the writer has replaced it.
	mutex   sync.Mutex
	current *generation
}

// A generation is the state after one commit.
type generation struct {
	view
	hash chain.Hash
	pins atomic.Int32
	// replaced lists the nodes that this generation has and the next has not.
	replaced []ref
}

// New returns an empty tree.
func New() *Tree {
	t := new(Tree)
	t.publish(none)
	return t
}

// Root returns the hash of the committed state.
func (t *Tree) Root() chain.Hash {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current.hash
}

// Draft starts a set of changes to the committed state. Several may be open at once.
func (t *Tree) Draft() *Draft {
	t.reclaim()
	d := &Draft{tree: t, view: view{&t.arena.pages, t.current.root}, replaced: t.spare}
	t.drafts, t.spare = append(t.drafts, d), nil
	return d
}

// Pin returns the committed state, which stays as it is until it is released. Until then nothing
// that later commits replace is freed (about 2 MB a block at full load), so release it soon.
func (t *Tree) Pin() *Version {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current.pin()
}

func (t *Tree) publish(root ref) {
	frozen := t.arena.pages
	next := &generation{view: view{&frozen, root}, hash: frozen.hashOf(root)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current = next
}

// reclaim frees the replaced nodes of every generation that is older than the oldest pinned one.
func (t *Tree) reclaim() {
	done := 0
	for ; done < len(t.past) && t.past[done].pins.Load() == 0; done++ {
		for _, node := range t.past[done].replaced {
			t.arena.free(node)
		}
		t.spare = t.past[done].replaced[:0]
	}
	t.past = slices.Delete(t.past, 0, done)
}

func (g *generation) pin() *Version {
	g.pins.Add(1)
	return &Version{generation: g}
}

// A Version is a committed state that never changes. Any number of goroutines may read it while
// commits go on. What it returns must not be changed, and is valid until Release.
type Version struct {
	generation *generation
	released   atomic.Bool
}

func (v *Version) held() *generation {
	if v.released.Load() {
		panic("state: a version is used after its release")
	}
	return v.generation
}

// Get returns the value at key.
func (v *Version) Get(key []byte) (value []byte, found bool) {
	g := v.held()
	return valueOf(g.entry(g.get(key)))
}

// Seek returns the first entry whose key starts with prefix and is not before from.
func (v *Version) Seek(prefix, from []byte) (key, value []byte, found bool) {
	g := v.held()
	return g.entry(g.seek(prefix, from))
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
	}
}
