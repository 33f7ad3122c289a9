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
	saved   *base
}

// Checkpoint starts to save the committed state of a tree that Open returned. It belongs to the writer, and
// takes no time. The caller must call Write, and may start no other checkpoint until that has returned.
func (t *Tree) Checkpoint() (*Checkpoint, error) {
	p := t.paging
	if p == nil || p.isSaving.Swap(true) {
		return nil, errors.New("the state has no folder, or its last checkpoint is still being written")
	}
	p.takeUpCheckpoint()
	p.grownBytes = 0
	return &Checkpoint{paging: p, from: p.base, version: t.Pin(), written: slices.Clone(p.unsaved)}, nil
}

// Write saves what has changed since the last checkpoint, with the caller's note. It may run on any goroutine
// while commits go on. If it fails, the tree is as it was, and the next checkpoint saves these changes too.
func (c *Checkpoint) Write(note []byte) error {
	defer c.paging.isSaving.Store(false)
	defer c.version.Release()
	err := c.write(note)
	if errors.Is(err, pagestore.ErrDamaged) || disk.IsUnreadable(err) {
		return c.from.report(err)
	}
	return err
}

// Saved returns a second tree on the pages that Write has saved, with nothing in memory. It is for a long read, and must
// not be changed. The call comes before the next checkpoint begins, and the caller closes the tree.
func (c *Checkpoint) Saved() *Tree {
	shared := *c.saved
	shared.edition = shared.edition.Share()
	tree := &Tree{paging: &paging{base: &shared}}
	tree.publish(tree.arena.plant(shared.root), shared.generation)
	return tree
}

func (c *Checkpoint) write(note []byte) error {
	g := c.version.held()
	m := merger{from: c.from, state: &g.view, packer: packer{writer: c.from.edition.Next(), pageBytes: c.paging.pageBytes, scratch: new(scratch)}}
	defer m.writer.Abandon()
	root, err := m.merge(0, c.from.root, c.keys())
	if err != nil {
		return err
	}
	saved, err := m.commit(m.fit(root), g.hash, note, c.paging.limits.DeltaBytes)
	if err == nil {
		c.saved, saved.generation, saved.onFailure = saved, g.number, c.from.onFailure
		c.paging.saved.Store(saved)
	}
	return err
}

func (c *Checkpoint) keys() (keys [][]byte) {
	for _, written := range c.written {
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
	merged   run
	children []child
	buffers  []pagestore.Buffer
}

// A child is a page below another, with the written keys that fall in it.
type child struct {
	stub leaf
	keys [][]byte
	page run
}

// merge returns a run with the present entries of some keys. That is valid until the next call for its depth.
func (m *merger) merge(depth int, old run, keys [][]byte) (run, error) {
	if depth == len(m.levels) {
		m.levels = append(m.levels, new(level))
	}
	here := m.levels[depth]
	if err := here.readChildren(m.from, old, keys); err != nil {
		return nil, err
	}
	out, children := here.merged[:0], here.children
	for l := range old.leaves {
		for ; len(keys) > 0 && bytes.Compare(keys[0], l.key()) < 0; keys = keys[1:] {
			out = m.appendPresent(out, keys[0])
		}
		switch {
		case len(keys) > 0 && l.isSubtree() && l.hides(keys[0]):
			merged, err := m.merge(depth+1, children[0].page, children[0].keys)
			if err != nil {
				return nil, err
			}
			out, keys, children = m.appendChild(out, children[0], m.fit(merged)), keys[len(children[0].keys):], children[1:]
		case len(keys) == 0 || !bytes.Equal(keys[0], l.key()):
			out = append(out, l...)
		case l.isStub():
			m.writer.Free(l.page())
		}
	}
	for _, key := range keys {
		out = m.appendPresent(out, key)
	}
	here.merged = out
	return out, m.writer.Err()
}

func (v *level) readChildren(from *base, parent run, keys [][]byte) error {
	v.children = v.children[:0]
	for l := range parent.leaves {
		if l.isSubtree() {
			start, _ := slices.BinarySearchFunc(keys, l.key(), bytes.Compare)
			keys = keys[start:]
			if hidden := sort.Search(len(keys), func(i int) bool { return !l.hides(keys[i]) }); hidden > 0 {
				v.children = append(v.children, child{stub: l, keys: keys[:hidden]})
			}
		}
	}
	if len(v.children) == 0 {
		return nil
	}
	for len(v.buffers) < len(v.children) {
		v.buffers = append(v.buffers, pagestore.Buffer{})
	}
	return sideBySide(len(v.children), func(i int) (err error) {
		v.children[i].page, err = from.read(v.children[i].stub, &v.buffers[i])
		return err
	})
}

func (m *merger) appendPresent(out run, key []byte) run {
	if l := m.state.leafWith(m.state.descend(key), key); l != nil && !l.isStub() {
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
func (m *merger) appendChild(out run, c child, page run) run {
	if len(page) < m.pageBytes/8 || page.isSingle() {
		m.writer.Free(c.stub.page())
		return append(out, page...)
	}
	m.compare(c.page, page)
	m.writer.Change(c.stub.page(), page, &m.delta)
	top, _ := page.top()
	return appendStub(out, leaf(page).key(), top, c.stub.page(), m.hashOf(page, top))
}

// hashOf takes a page's hash from the trie, which has it unless a deletion has left only a stub. Were the page
// wrong, it would fail that hash when it is next read.
func (m *merger) hashOf(page run, top position) *chain.Hash {
	for node := m.state.root; node.isBranch(); {
		branch := m.state.branch(node)
		if branch.at == top {
			return m.state.branchHash(node)
		}
		node = branch.child[branch.at.side(leaf(page).key())]
	}
	return new(m.scratch.hold(page))
}

// compare sets delta. A new balance takes only the bytes that differ, without its key.
func (m *merger) compare(before, after run) {
	m.delta.Reset()
	for len(before) > 0 && len(after) > 0 && !bytes.Equal(before, after) {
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
