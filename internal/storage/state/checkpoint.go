package state

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"harbor/chain"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/pagestore"
)

// A Checkpoint is a committed state that is about to be saved.
type Checkpoint struct {
	paging  *paging
	from    *base
	version *Version
	written []writtenKeys
	wanted  *chan *Saved
	saved   *base
	note    []byte
	// deltaBytes is the limit as it was at the start.
	deltaBytes int
}

// Checkpoint starts to save the committed state of a tree that Open returned. It belongs to the writer, and takes no
// time. The caller must call Write. It may start further checkpoints meanwhile, but writes them one at a time, in order.
func (t *Tree) Checkpoint() (*Checkpoint, error) {
	p := t.paging
	if p == nil {
		return nil, errors.New("the state has no folder")
	}
	p.takeUpCheckpoint()
	p.grownBytes = 0
	return &Checkpoint{paging: p, version: t.Pin(), written: slices.Clone(p.unsaved), wanted: p.base.wanted.Swap(nil), deltaBytes: p.limits.DeltaBytes}, nil
}

// Write saves what has changed since the last checkpoint, with the caller's note. It may run on any goroutine
// while commits go on. If it fails, the tree is as it was, and the next checkpoint saves these changes too.
func (c *Checkpoint) Write(note []byte) error {
	defer c.version.Release()
	if !c.paging.saving.TryLock() {
		return errors.New("the state's last checkpoint is still being written")
	}
	defer c.paging.saving.Unlock()
	if c.from = c.paging.newest; c.from.generation > c.version.generation.number {
		return errors.New("a later checkpoint of the state has been written")
	}
	err := c.write(note)
	if errors.Is(err, pagestore.ErrDamaged) || disk.IsUnreadable(err) {
		return c.from.report(err)
	}
	return err
}

func (c *Checkpoint) write(note []byte) error {
	g := c.version.held()
	m := merger{from: c.from, state: &g.view, packer: packer{writer: c.from.edition.Next(), pageBytes: c.paging.pageBytes, scratch: new(scratch)}}
	defer m.writer.Abandon()
	keys := c.keys()
	root, err := m.merge(0, g.root, child{keys: keys, page: c.from.root, below: childrenOf(c.from.root, keys)})
	if err != nil {
		return err
	}
	saved, err := m.commit(m.fit(root), g.hash, note, c.deltaBytes)
	if err == nil {
		saved.generation, saved.onFailure, saved.wanted = g.number, c.from.onFailure, c.from.wanted
		c.saved, c.note = saved, note
		c.answer()
		c.paging.newest = saved
		if skipped := c.paging.saved.Swap(saved); skipped != nil {
			skipped.edition.Close()
		}
	}
	return err
}

func (c *Checkpoint) keys() (keys [][]byte) {
	for _, written := range c.written {
		if written.generation <= c.from.generation {
			continue
		}
		for rest := written.keys; len(rest) > 0; rest = rest[1+int(rest[0]):] {
			keys = append(keys, rest[1:][:rest[0]])
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// A merger brings pages up to date.
type merger struct {
	packer
	from *base
	// state has every written key that exists as a leaf, since none may be evicted before it is saved.
	state *view
	// levels holds the room for the pages at each depth.
	levels []*level
	delta  pagestore.Delta
}

type level struct {
	merged  run
	buffers []pagestore.Buffer
}

// A child is a page below another, with the written keys that fall in it.
type child struct {
	stub leaf
	keys [][]byte
	// page and below are set once it has been read.
	page  run
	below []child
}

// merge returns a page with the present entries of its written keys. That is valid until the next call for its depth.
// In the trie, the way to each of those keys passes the node above.
func (m *merger) merge(depth int, above ref, old child) (run, error) {
	if depth == len(m.levels) {
		m.levels = append(m.levels, new(level))
	}
	here := m.levels[depth]
	if err := here.read(m.from, old.below); err != nil {
		return nil, err
	}
	out, keys, children := here.merged[:0], old.keys, old.below
	for l := range old.page.leaves {
		for ; len(keys) > 0 && bytes.Compare(keys[0], l.key()) < 0; keys = keys[1:] {
			out = m.appendPresent(out, above, keys[0])
		}
		switch {
		case len(keys) > 0 && l.isSubtree() && l.hides(keys[0]):
			nearer := m.towards(above, l.key(), l.top())
			merged, err := m.merge(depth+1, nearer, children[0])
			if err != nil {
				return nil, err
			}
			out, keys, children = m.appendChild(out, nearer, children[0], m.fit(merged)), keys[len(children[0].keys):], children[1:]
		case len(keys) == 0 || !bytes.Equal(keys[0], l.key()):
			out = append(out, l...)
		case l.isStub():
			m.writer.Free(l.page())
		}
	}
	for _, key := range keys {
		out = m.appendPresent(out, above, key)
	}
	here.merged = out
	return out, m.writer.Err()
}

// childrenOf lists the pages below one that hold any of some keys.
func childrenOf(parent run, keys [][]byte) (children []child) {
	for l := range parent.leaves {
		if !l.isSubtree() {
			continue
		}
		for len(keys) > 0 && bytes.Compare(keys[0], l.key()) < 0 {
			keys = keys[1:]
		}
		if len(keys) > 0 && l.hides(keys[0]) {
			hidden := sort.Search(len(keys), func(i int) bool { return !l.hides(keys[i]) })
			children, keys = append(children, child{stub: l, keys: keys[:hidden]}), keys[hidden:]
		}
	}
	return children
}

// read reads the children of one page, and orders all of theirs. Each has too few to keep the disk busy.
func (v *level) read(from *base, children []child) (err error) {
	for len(v.buffers) < len(children) {
		v.buffers = append(v.buffers, pagestore.Buffer{})
	}
	for i := range children {
		c := &children[i]
		if c.page, err = from.read(c.stub, &v.buffers[i]); err != nil {
			return err
		}
		c.below = childrenOf(c.page, c.keys)
	}
	order := from.edition.Order()
	for _, c := range children {
		for _, below := range c.below {
			order.Add(below.stub.page())
		}
	}
	order.Send()
	return nil
}

// towards goes down from a node by the bits of a key, as far as a position.
func (m *merger) towards(node ref, key []byte, end position) ref {
	for node.isBranch() && m.state.branch(node).at < end {
		branch := m.state.branch(node)
		node = branch.child[branch.at.side(key)]
	}
	return node
}

func (m *merger) appendPresent(out run, above ref, key []byte) run {
	if l := m.state.leafWith(m.towards(above, key, wholeKey), key); l != nil && !l.isStub() {
		return m.appendEntry(out, key, m.state.value(l))
	}
	return out
}

// fit cuts new pages from a run that has outgrown one, and returns the rest.
func (m *merger) fit(r run) run {
	if len(r) <= m.pageBytes {
		return r
	}
	for l := range r.leaves {
		m.add(l)
	}
	return m.finish()
}

// appendChild stores a page's new leaves and appends its stub. A page that has shrunk to an eighth ends,
// and its leaves go to its parent.
func (m *merger) appendChild(out run, above ref, c child, page run) run {
	if len(page) < m.pageBytes/8 || page.isSingle() {
		m.writer.Free(c.stub.page())
		return append(out, page...)
	}
	m.compare(c.page, page)
	m.writer.Change(c.stub.page(), page, &m.delta)
	top, _ := page.top()
	return withProofBytes(appendStub(out, leaf(page).key(), top, c.stub.page(), m.hashOf(above, page, top)), page)
}

// hashOf takes a page's hash from the trie, which has it unless a deletion has left only a stub. Were the page
// wrong, it would fail that hash when it is next read.
func (m *merger) hashOf(above ref, page run, top position) *chain.Hash {
	if node := m.towards(above, leaf(page).key(), top); node.isBranch() && m.state.branch(node).at == top {
		return m.state.branchHash(node)
	}
	return new(m.scratch.hold(page))
}

// compare sets delta. A new balance takes only the bytes that differ, without its key.
func (m *merger) compare(before, after run) {
	m.delta.Reset()
	for len(before) > 0 && len(after) > 0 {
		if same := sameLeaves(before, after); same > 0 {
			m.delta.Replace(before[:same], before[:same])
			before, after = before[same:], after[same:]
			continue
		}
		was, is := before.first(), after.first()
		switch bytes.Compare(was.key(), is.key()) {
		case -1:
			is = nil
			m.delta.Replace(was, nil)
		case 1:
			was = nil
			m.delta.Replace(nil, is)
		default:
			m.delta.Replace(was[:leafHeader], is[:leafHeader])
			m.delta.Replace(was[leafHeader:], is[leafHeader:])
		}
		before, after = before[len(was):], after[len(is):]
	}
	m.delta.Replace(before, after)
}

// sameLeaves returns the size of the leaves with which two runs both start.
func sameLeaves(a, b run) (size int) {
	const stride = 64
	same, shorter := 0, min(len(a), len(b))
	for same+stride <= shorter && string(a[same:same+stride]) == string(b[same:same+stride]) {
		same += stride
	}
	for same < shorter && a[same] == b[same] {
		same++
	}
	if same == len(a) {
		return same
	}
	for l := range a.leaves {
		if size+len(l) > same {
			break
		}
		size += len(l)
	}
	return size
}
