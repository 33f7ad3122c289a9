package state

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/codec"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/pagestore"
)

// Limits bound the memory of a tree that lies on disk.
type Limits struct {
	// CacheBytes is for the trie's nodes. Those that were loaded or written since the last checkpoint stay even beyond it.
	CacheBytes int
	// DeltaBytes is for the changes to pages that have not been written whole since. Twice as much halves those writes.
	DeltaBytes int
}

// MostCacheBytes bounds a cache. It holds a hundred million balances.
const MostCacheBytes = 10 << 30

// mostCachedLeafBytes leaves the rest of the 8 GiB that leaves can take for what is pinned or unsaved.
const mostCachedLeafBytes = 5 << 30

// CacheUse returns how much of its cache a tree that Open returned has filled, and the limit. It belongs to the writer.
func (t *Tree) CacheUse() (usedBytes, limitBytes int) {
	return t.liveBytes(), t.paging.limits.CacheBytes
}

// SetLimits replaces those that Open was given. It belongs to the writer.
func (t *Tree) SetLimits(limits Limits) { t.paging.limits = limits }

// bytesInCache is about how much of the cache a byte of a page of balances takes.
const bytesInCache = 3

// paging is what a tree on disk has beyond one in memory. It is the writer's, but for its last three fields.
type paging struct {
	limits    Limits
	pageBytes int
	base      *base
	// former holds, oldest first, the bases that a Version may still read.
	former []*base
	// unsaved holds the keys that each commit since base has written.
	unsaved []writtenKeys
	// grownBytes is about how much the commits since the last checkpoint began have added to the cache and to unsaved.
	grownBytes int
	hand       hand
	// note is what Open found beside the pages, and damage what Verify then found in them.
	note   []byte
	damage *Damage

	// saving is held while a checkpoint is written, and guards newest, which is the last that was.
	saving sync.Mutex
	newest *base
	// saved is a finished checkpoint that the writer is yet to take up.
	saved atomic.Pointer[base]
}

type writtenKeys struct {
	generation uint64
	// keys holds each key after its length.
	keys []byte
}

// Open returns the state of a folder's checkpoint, and the note that was saved with it. A state that fits
// the cache is read whole, and is then as fast as one that New made. Of a larger one no page is read yet.
func Open(fs disk.FS, limits Limits) (tree *Tree, note []byte, err error) {
	edition, encoded, err := pagestore.Open(fs)
	if err != nil {
		return nil, nil, err
	}
	var stored checkpointNote
	if err := codec.DecodeInto(encoded, &stored); err != nil {
		edition.Close()
		return nil, nil, fmt.Errorf("%w: %w", pagestore.ErrDamaged, err)
	}
	p := &paging{limits: limits, pageBytes: usualPageBytes, note: encoded, base: &base{edition: edition, root: run(stored.Root), wanted: new(atomic.Pointer[chan *Saved])}}
	tree, p.newest = &Tree{paging: p}, p.base
	if pages, deltas := edition.Size(); bytesInCache*(pages+deltas) > limits.CacheBytes {
		tree.publish(tree.arena.plant(p.base.root), 0)
		return tree, stored.Note, nil
	}
	builder, all, top := &Builder{tree: tree}, reader{base: p.base, fuse: new(fuse)}, new(scratch)
	top.hold(p.base.root)
	if err := all.fuse.Catch(func() (err error) {
		all.walk(&top.view, top.root, func(key, value []byte) bool {
			err = builder.Add(key, value)
			return err == nil
		})
		return err
	}); err != nil {
		edition.Close()
		return nil, nil, err
	}
	return builder.Tree(), stored.Note, nil
}

// IsOnDisk reports whether Open returned the tree.
func (t *Tree) IsOnDisk() bool { return t.paging != nil }

// Watch has onFailure called, on the goroutine that meets it, for each page that cannot be read or is damaged.
// It comes before any other use of a tree that Open returned.
func (t *Tree) Watch(onFailure func(error)) { t.paging.base.onFailure = onFailure }

// Close gives up the files of a tree that Open returned. Nothing may be reading or saving it.
func (t *Tree) Close() {
	if p := t.paging; p != nil {
		p.takeUpCheckpoint()
		p.closeBefore(p.base)
		p.base.edition.Close()
	}
}

func (p *paging) takeUpCheckpoint() {
	if saved := p.saved.Swap(nil); saved != nil {
		p.former, p.base = append(p.former, p.base), saved
		p.unsaved = slices.DeleteFunc(p.unsaved, func(w writtenKeys) bool { return w.generation <= saved.generation })
	}
}

func (p *paging) closeBefore(oldestRead *base) {
	for len(p.former) > 0 && p.former[0] != oldestRead {
		p.former[0].edition.Close()
		p.former = slices.Delete(p.former, 0, 1)
	}
}

// noteCommit lists a draft's keys for the next checkpoint.
func (p *paging) noteCommit(d *Draft) {
	var keys []byte
	for i := range d.changes {
		c := &d.changes[i]
		if c.written {
			key := d.view.leaf(c.newest).key()
			keys = append(append(keys, byte(len(key))), key...)
		}
		if c.linked != none && (c.committed == none || d.view.leaf(c.linked).isLarge()) {
			p.grownBytes += branchBytes + d.view.leafBytes(c.linked)
		}
	}
	p.unsaved = append(p.unsaved, writtenKeys{d.number, keys})
	p.grownBytes += len(keys) + len(d.madeStubs)*(branchBytes+leafUnit+stubBytes)
}

// NeedsCheckpoint reports whether so much has been loaded or written since the last checkpoint began that the
// next should, if the cache is to stay within its limit. So it does if AwaitSaved is waiting. It belongs to the writer.
func (t *Tree) NeedsCheckpoint() bool {
	p := t.paging
	return p != nil && (p.grownBytes > p.limits.CacheBytes/8 || p.base.wanted.Load() != nil)
}

// IsOverdue is NeedsCheckpoint for twice as much. Further blocks should wait until that checkpoint has begun.
func (t *Tree) IsOverdue() bool {
	return t.paging != nil && t.paging.grownBytes > t.paging.limits.CacheBytes/4
}
