package state

import (
	"bytes"
	"slices"

	"harbor/internal/storage/aside"
)

// A load brings what a stub stands for into a draft. To the draft that is one more change, which happens
// to leave the root as it was. So no committed node changes, and a discard undoes it.
type load struct {
	stub ref
	// keys are those that are wanted. Without any, all the entries of the stub's page are.
	keys  [][]byte
	found run
	err   error
}

const (
	// loadsAtOnce bounds the memory of loads that are under way.
	loadsAtOnce = 2048
	// A block wakes a thread only for so many, since that costs processor time.
	loadsPerThread = 64
)

// fetch makes sure that no stub hides any of some keys.
func (d *Draft) fetch(keys [][]byte) {
	for group := range slices.Chunk(keys, loadsAtOnce) {
		if wanted := slices.DeleteFunc(slices.Clone(group), d.isInMemory); len(wanted) > 2*keysPerSubtree {
			d.fetchBySubtree(wanted)
		} else {
			d.fetchByLevel(wanted)
		}
	}
}

func (d *Draft) isInMemory(key []byte) bool { return !d.locate(key).mayBeOnDisk }

// fetchByLevel goes down one level of pages at a time, so that the disk always has many to fetch at once. It overwrites keys.
func (d *Draft) fetchByLevel(keys [][]byte) {
	for len(keys) > 0 && d.view.root != none {
		loads := d.loadsFor(keys)
		d.load(loads...)
		keys = keys[:0]
		for _, l := range loads {
			keys = append(keys, slices.DeleteFunc(l.keys, d.isInMemory)...)
		}
	}
}

// loadsFor lists the stubs that hide some keys.
func (d *Draft) loadsFor(keys [][]byte) (loads []load) {
	// An end has a key's stub in its upper half, and the key's number in the lower.
	ends := make([]uint64, 0, len(keys))
	for first := 0; first < len(keys); first += batchWidth {
		batch := keys[first:min(first+batchWidth, len(keys))]
		d.view.walkAll(batch, func(leaves []ref) {
			d.view.prefetchLeafStarts(leaves)
			for i, node := range leaves {
				if d.view.leaf(node).hides(batch[i]) {
					ends = append(ends, uint64(node)<<32|uint64(first+i))
				}
			}
		})
	}
	slices.Sort(ends)
	hidden, loads := make([][]byte, len(ends)), make([]load, 0, len(ends))
	for i, end := range ends {
		if stub := ref(end >> 32); len(loads) == 0 || loads[len(loads)-1].stub != stub {
			loads = append(loads, load{stub: stub, keys: hidden[i:i]})
		}
		last := &loads[len(loads)-1]
		last.keys = append(last.keys, keys[uint32(end)])
	}
	return loads
}

func (d *Draft) load(loads ...load) {
	aside.InShares(len(loads), loadsPerThread, func(first, end int) { d.read(loads[first:end]) })
	for _, l := range loads {
		d.must(l.err)
	}
	for _, l := range loads {
		key := d.view.leaf(l.stub).key()
		d.trace(key)
		planted := d.tree.arena.plant(l.found)
		*d.slotAt(len(d.path), key) = planted
		d.adopt(planted)
		d.replaced.leaves = append(d.replaced.leaves, l.stub)
	}
}

// read finds what some loads' stubs stand for. It changes nothing else, so several threads may be at it.
func (d *Draft) read(loads []load) {
	base := d.tree.paging.base
	if len(loads) > 1 {
		order := base.edition.Order()
		for _, l := range loads {
			order.Add(d.view.leaf(l.stub).page())
		}
		order.Send()
	}
	const usualBytes = 256
	room := make(run, 0, usualBytes*len(loads))
	for i := range loads {
		l := &loads[i]
		if l.found, l.err = base.appendOpened(room, d.view.leaf(l.stub), l.keys); l.err != nil {
			return
		}
		room = l.found[len(l.found):]
	}
}

// adopt makes a new subtree, whose content is on disk, the draft's own.
func (d *Draft) adopt(node ref) {
	if node.isBranch() {
		d.made = append(d.made, node&^staleFlag)
		d.adopt(d.view.branch(node).child[0])
		d.adopt(d.view.branch(node).child[1])
	} else if l := d.view.leaf(node); l.isStub() {
		d.madeStubs = append(d.madeStubs, node)
	} else {
		d.addChange(change{tag: tagOf(l.key()), newest: node, linked: node})
	}
}

// appendOpened appends the leaves that take a stub's place. Only stubs of other pages may still hide any of the keys.
func (b *base) appendOpened(out run, stub leaf, keys [][]byte) (run, error) {
	s := newScratch()
	defer s.release()
	if err := s.open(b, stub); err != nil {
		return nil, err
	}
	p := pruner{scratch: s, out: out, keepsAll: len(keys) == 0}
	p.prune(s.root, keys)
	return p.out, nil
}

// A pruner cuts an opened page down to the paths to some keys. One path takes a tenth of the page's memory.
type pruner struct {
	*scratch
	keepsAll bool
	out      run
}

func (p *pruner) prune(node ref, keys [][]byte) {
	if !node.isBranch() {
		p.keep(p.leaf(node))
		return
	}
	branch := p.branch(node)
	if len(keys) == 0 && !p.keepsAll {
		// The stubs of other pages are worth their memory: with them, any entry is one read away.
		if first := p.leaf(p.leftmost(node)); !first.isSubtree() {
			p.out = appendStub(p.out, first.key(), branch.at, p.page, p.branchHash(node))
			return
		}
	}
	// An absent key need not share the bits above the branch, so order alone does not give its side.
	slices.SortFunc(keys, func(a, b []byte) int { return int(branch.at.side(a)) - int(branch.at.side(b)) })
	left, right := divide(branch.at, keys)
	p.prune(branch.child[0], left)
	p.prune(branch.child[1], right)
}

func (p *pruner) keep(l leaf) {
	if l.isLarge() {
		p.out = append(appendLeafStart(p.out, l.key(), largeMark), p.value(l)...)
	} else {
		p.out = append(p.out, l[:l.size()]...)
	}
}

// locateOnDisk is for a key that is in no table.
func (d *Draft) locateOnDisk(key []byte) place {
	// Each page on the way takes one turn.
	for node := d.view.descend(key); node != none && d.view.leaf(node).hides(key); node = d.view.descend(key) {
		d.load(load{stub: node, keys: [][]byte{bytes.Clone(key)}})
	}
	return d.locate(key)
}

// seekOnDisk loads pages until no subtree's stub stands in a seek's way. It takes them whole, since the next
// seek will most likely want the next entry.
func (d *Draft) seekOnDisk(prefix, from []byte) lookup {
	for {
		l := d.view.seek(prefix, from)
		switch nearest := d.view.stubAt(l.nearest); {
		case nearest != nil && nearest.isSubtree() && nearest.hides(startOf(prefix, from)):
			d.load(load{stub: l.nearest})
		case l.found && d.view.leaf(l.next).isSubtree():
			d.load(load{stub: l.next})
		default:
			return l
		}
	}
}
