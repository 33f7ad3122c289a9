package state

import (
	"bytes"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
)

// A Draft is the committed state, or another draft, with changes that nobody else sees. It ends with its
// Commit, its Discard, its parent's Discard, or the Commit of a draft that it is not built on. After that
// only Discard may be called. What it returns must not be changed, and is valid until its next change or
// any Commit. A read or write that needs the disk, and cannot read it, panics with a ReadError.
type Draft struct {
	*fuse
	// number is that of the generation which a commit would make.
	number uint64
	// tree is nil once the draft has ended.
	tree *Tree
	// parent is nil for a draft of the committed state.
	parent *Draft
	// isSealed says that other drafts have been built on this one, and share its nodes.
	isSealed bool
	// view is the draft's trie, which lags behind its changes.
	view view
	*workspace
	// replaced lists the nodes that a commit leaves behind.
	replaced nodes
	// last is the entry that was last read or written, unless its leaf is none. A write mostly follows a read of its key.
	last place
}

// A workspace holds a draft's lists. One draft hands it on to the next, so a block allocates nothing.
type workspace struct {
	changes []change
	// changed finds a key's place in changes, counted from 1.
	changed index
	// unlinked lists the changes that the trie is yet to take in. Of those, reshaping lists the ones
	// that have added or deleted their key, perhaps more than once.
	unlinked, reshaping []uint32
	// made and madeStubs list the branches and stubs that a discard leaves behind.
	made, madeStubs []ref
	// path is room for the branches above one leaf, and leaves for those that relink passes on.
	path, leaves []ref
}

// maxSpareChanges is above what the largest block of payments changes. A draft with more gives its
// room back.
const maxSpareChanges = 1 << 19

func (w *workspace) reset() {
	w.changes, w.unlinked, w.reshaping, w.made = w.changes[:0], w.unlinked[:0], w.reshaping[:0], w.made[:0]
	w.madeStubs = w.madeStubs[:0]
	w.changed.reset()
}

// A change is one key that a draft has written, loaded or evicted. Any of its leaves but the committed one is the
// draft's own, and is freed once the change names it no more.
type change struct {
	tag uint32
	// newest holds the key, and its value unless deleted is set.
	newest ref
	// linked and committed are the key's leaves in the draft's trie and in the one that it started from, or none.
	linked, committed ref
	deleted           bool
	// waiting says that the change is listed in unlinked.
	waiting bool
	// written says that the next checkpoint must save the key, and evicted that a stub now hides it.
	written, evicted bool
}

func (d *Draft) open() *view {
	if d.tree == nil {
		panic("state: a draft is used after its end")
	}
	d.Check()
	d.tree.arena.now = stamp(d.number)
	return &d.view
}

// reader is for reads that must leave the draft's trie as it is.
func (d *Draft) reader() reader {
	if d.tree.paging == nil {
		return reader{}
	}
	return reader{base: d.tree.paging.base, fuse: d.fuse}
}

// Draft starts a set of changes on top of this draft, which can then change no more. The new draft
// outlives this one's Commit, and can be committed only after it.
func (d *Draft) Draft() *Draft {
	d.Root()
	d.evict()
	d.isSealed = true
	return d.tree.draftOn(d, d.view.root, d.number+1)
}

// A place is where a draft has a key.
type place struct {
	tag uint32
	// change is the key's place in changes, counted from 1, or 0 if the draft has not written it.
	change uint32
	// leaf is none if the key has no entry in memory.
	leaf        ref
	mayBeOnDisk bool
}

func (d *Draft) locate(key []byte) place {
	if v := d.open(); v.leafWith(d.last.leaf, key) == nil {
		d.last = d.search(key)
	}
	return d.last
}

func (d *Draft) search(key []byte) place {
	v, tag := &d.view, tagOf(key)
	for layer := d; layer != nil; layer = layer.parent {
		for number := range layer.changed.candidates(tag) {
			if c := &layer.changes[number-1]; bytes.Equal(v.leaf(c.newest).key(), key) {
				if layer != d {
					number = 0
				}
				if c.deleted || c.evicted {
					return place{tag, number, none, c.evicted}
				}
				return place{tag, number, c.newest, false}
			}
		}
	}
	for node := range d.tree.leaves.candidates(tag) {
		if bytes.Equal(v.leaf(ref(node)).key(), key) {
			return place{tag: tag, leaf: ref(node)}
		}
	}
	return place{tag: tag, mayBeOnDisk: d.tree.paging != nil}
}

func (d *Draft) locateToWrite(key []byte) place {
	if d.isSealed {
		panic("state: a draft is changed after another was built on it")
	}
	at := d.locate(key)
	if at.mayBeOnDisk {
		return d.locateOnDisk(key)
	}
	return at
}

// Get returns the value at key.
func (d *Draft) Get(key []byte) (value []byte, found bool) {
	at := d.locate(key)
	if at.mayBeOnDisk {
		if d.isSealed {
			return d.reader().get(&d.view, key)
		}
		at = d.locateOnDisk(key)
	}
	if at.leaf != none {
		return d.view.value(d.view.leaf(at.leaf)), true
	}
	return nil, false
}

// Seek returns the first entry whose key starts with prefix and is not before from.
func (d *Draft) Seek(prefix, from []byte) (key, value []byte, found bool) {
	v := d.open()
	if d.isSealed {
		return d.reader().seek(v, prefix, from)
	}
	d.reshape()
	if key, _, found = v.entry(d.seekOnDisk(prefix, from)); !found {
		return nil, nil, false
	}
	// The trie now has the right keys, but a value may be newer than its leaf.
	leaf := v.leaf(d.locateToWrite(key).leaf)
	return leaf.key(), v.value(leaf), true
}

// Entries yields every entry in order of key. The draft must not change meanwhile.
func (d *Draft) Entries(yield func(key, value []byte) bool) {
	d.Root()
	d.reader().entries(&d.view, yield)
}

// Skim is Entries for a caller that keeps nothing, and only adds up sizes. It checks pages by their checksums
// and not by their hashes, and so is several times as fast.
func (d *Draft) Skim(yield func(key, value []byte) bool) {
	d.Root()
	d.reader().skim(&d.view, d.view.root, yield)
}

// Set stores a copy of an entry, and appends the value that the key had, if any, to old. It panics
// on a key over app.MaxKeyBytes or a value over app.MaxValueBytes.
func (d *Draft) Set(key, value, old []byte) (previous []byte, existed bool) {
	if err := checkEntry(key, value); err != nil {
		panic("state: " + err.Error())
	}
	at := d.locateToWrite(key)
	var held []byte
	if existed = at.leaf != none; existed {
		held = d.view.value(d.view.leaf(at.leaf))
		if old = append(old, held...); bytes.Equal(held, value) {
			return old, true
		}
	}
	c := d.write(at, !existed)
	if existed && c.newest != c.committed && len(held) == len(value) && len(value) <= maxSmallValue {
		copy(held, value)
		return old, true
	}
	former := c.newest
	c.newest, c.deleted = d.tree.arena.newLeaf(key, value), false
	d.release(c, former)
	d.last.leaf = c.newest
	return old, existed
}

// Delete removes an entry, and appends the value that it had, if any, to old.
func (d *Draft) Delete(key, old []byte) (previous []byte, existed bool) {
	at := d.locateToWrite(key)
	if at.leaf == none {
		return old, false
	}
	d.write(at, true).deleted = true
	d.last = place{}
	return append(old, d.view.value(d.view.leaf(at.leaf))...), true
}

// write returns the change of a key that is about to be written, and lists it for the trie.
func (d *Draft) write(at place, reshapes bool) *change {
	if at.change == 0 {
		at.change = d.addChange(change{tag: at.tag, newest: at.leaf, linked: at.leaf, committed: at.leaf})
	}
	d.last = place{tag: at.tag, change: at.change, leaf: at.leaf}
	number := at.change - 1
	c := &d.changes[number]
	if c.written = true; !c.waiting {
		c.waiting, d.unlinked = true, append(d.unlinked, number)
	}
	if reshapes {
		d.reshaping = append(d.reshaping, number)
	}
	return c
}

// addChange lists a key's first change, and returns its place counted from 1.
func (d *Draft) addChange(c change) uint32 {
	d.changes = append(d.changes, c)
	d.changed.replace(c.tag, 0, uint32(len(d.changes)))
	return uint32(len(d.changes))
}

// release frees a leaf that a change named, unless it still does.
func (d *Draft) release(c *change, node ref) {
	if node != none && node != c.newest && node != c.linked && node != c.committed {
		d.tree.arena.freeLeaf(node)
	}
}

// Root returns the hash of the draft's state. It hashes only what has changed since the last call.
func (d *Draft) Root() chain.Hash {
	v := d.open()
	d.reshape()
	d.relink()
	return v.hashOf(v.root)
}

// Commit makes the draft the committed state, and ends every draft that is not built on it.
func (d *Draft) Commit() {
	if d.parent != nil {
		panic("state: a draft is committed before its parent")
	}
	d.Root()
	d.evict()
	t := d.tree
	if t.paging != nil {
		t.paging.noteCommit(d)
	}
	for i := range d.changes {
		c := &d.changes[i]
		if c.committed != none && c.committed != c.linked {
			d.replaced.leaves = append(d.replaced.leaves, c.committed)
		}
		d.forget(c, &c.newest)
	}
	t.current.replaced, t.unindexed = d.replaced, d.workspace
	t.past = append(t.past, t.current)
	t.publish(d.view.root, d.number)
	if len(d.changes) > maxSpareChanges {
		t.indexLastCommit()
		t.rehasher = rehasher{}
	}
	d.end()
	t.discardDraftsOn(nil)
	for _, survivor := range t.drafts {
		if survivor.parent == d {
			survivor.parent = nil
			t.indexLastCommit()
		}
	}
}

// Discard drops the draft's changes, and the drafts that are built on it. It does nothing to a draft that has ended.
func (d *Draft) Discard() {
	if d.tree != nil {
		d.discard()
		d.checkKnown()
	}
}

func (d *Draft) discard() {
	t := d.tree
	t.discardDraftsOn(d)
	for i := range d.changes {
		c := &d.changes[i]
		d.forget(c, &c.newest)
		d.forget(c, &c.linked)
	}
	for _, stub := range d.madeStubs {
		t.arena.freeLeaf(stub)
	}
	t.arena.freeBranches = append(t.arena.freeBranches, d.made...)
	t.spareNodes = d.replaced.emptied()
	t.recycle(d.workspace)
	d.end()
}

// forget clears one of a change's leaves.
func (d *Draft) forget(c *change, field *ref) {
	node := *field
	*field = none
	d.release(c, node)
}

func (d *Draft) end() {
	d.tree.drafts = slices.DeleteFunc(d.tree.drafts, func(other *Draft) bool { return other == d })
	*d = Draft{fuse: d.fuse}
}

func checkEntry(key, value []byte) error {
	if len(key) > app.MaxKeyBytes || len(value) > app.MaxValueBytes {
		return fmt.Errorf("an entry has a key of %d bytes and a value of %d, but the limits are %d and %d",
			len(key), len(value), app.MaxKeyBytes, app.MaxValueBytes)
	}
	return nil
}
