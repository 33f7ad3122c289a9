package state

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
)

// A Damage is some pages that cannot be read, and that a peer's entries could replace. It belongs to the writer.
//
// The peer's state need not be this one. A page's latest changes are kept apart from it, so its entries at a somewhat
// earlier checkpoint will do. Nor need the peer be honest, since each page must have the hash that its stub gives.
type Damage struct {
	tree  *Tree
	cause error
	// pages holds the content of the first of the stubs.
	stubs  []leaf
	pages  []run
	remade []remade
	// OnMended are called once all the pages are durable again.
	OnMended []func() error
}

// mostMended bounds a Damage's memory. A disk that has lost more had better get a whole new state.
const mostMended = 32 << 20

func (d *Damage) String() string {
	return fmt.Sprintf("%v (%d pages in all)", d.cause, len(d.stubs)+len(d.remade))
}

// Verify reads all of the committed state that is not in memory, and checks it against the root. On a tree that Open has
// just returned, a failure that can be mended also becomes its Damage.
func (t *Tree) Verify() error {
	v := t.Pin()
	defer v.Release()
	g := v.generation
	i := inspection{base: g.base, Damage: Damage{tree: t}}
	if i.inspect(&g.view, g.root) && g.number == 0 && i.cause != nil {
		t.paging.damage = &i.Damage
	}
	return i.cause
}

// Damage returns what Verify found, until that is mended, and otherwise nil. The tree must not change meanwhile.
func (t *Tree) Damage() *Damage {
	if t.paging == nil {
		return nil
	}
	return t.paging.damage
}

type inspection struct {
	Damage
	base      *base
	lostBytes int
}

// inspect reports false once it has found more than can be mended.
func (i *inspection) inspect(v *view, node ref) bool {
	if node.isBranch() {
		return i.inspect(v, v.branch(node).child[0]) && i.inspect(v, v.branch(node).child[1])
	}
	stub := v.stubAt(node)
	if stub == nil {
		return true
	}
	s := newScratch()
	defer s.release()
	err := s.open(i.base, stub)
	if err == nil {
		i.base.order(s.opened, 0)
		return i.inspect(&s.view, s.root)
	}
	i.cause, i.stubs, i.lostBytes = cmp.Or(i.cause, err), append(i.stubs, bytes.Clone(stub[:stub.size()])), i.lostBytes+stub.proofBytes()
	return i.lostBytes <= mostMended
}

// IsBeyondPeers reports whether a stub stands for more than one page could hold. It has lost the numbers of the pages below,
// which no peer knows.
func (d *Damage) IsBeyondPeers() bool {
	return slices.ContainsFunc(d.stubs, func(stub leaf) bool { return stub.isSubtree() && stub.proofBytes() > 2*d.tree.paging.pageBytes })
}

// Left returns how many pages are still wanted.
func (d *Damage) Left() int { return len(d.stubs) - len(d.pages) }

// Compare tells whether a key is before, among or after those of the next page that is wanted, as -1, 0 or 1.
func (d *Damage) Compare(key []byte) int {
	stub := d.stubs[len(d.pages)]
	if stub.hides(key) {
		return 0
	}
	return bytes.Compare(key, stub.key())
}

// Take reports whether the untrusted proofs of some consecutive spans have given the next page.
func (d *Damage) Take(proofs iter.Seq2[Span, []byte]) bool {
	stub := d.stubs[len(d.pages)]
	var earlier run
	for span, proof := range proofs {
		// What comes of a false proof fails the page's hash.
		_ = span.entries(proof, func(key, value []byte) error {
			if mark := uint16(largeMark); stub.hides(key) {
				if len(value) <= maxSmallValue {
					mark = uint16(len(value))
				}
				earlier = append(appendLeafStart(earlier, key, mark), value...)
			}
			return nil
		})
	}
	s := newScratch()
	defer s.release()
	for guess := range d.tree.paging.base.edition.Guesses(stub.page(), earlier) {
		if run(guess).isOnlyEntries() && s.hold(guess) == stub.stubHash() {
			d.pages = append(d.pages, guess)
			return true
		}
	}
	return false
}

// isOnlyEntries reports whether any bytes are a run of entries in order, of which only a single one may be large.
func (r run) isOnlyEntries() bool {
	if _, ok := r.top(); !ok {
		return false
	}
	var last leaf
	for l := range r.leaves {
		fits := l.mark() <= maxSmallValue || l.isLarge() && last == nil && len(l.stored()) > maxSmallValue
		if !fits || checkEntry(l.key(), l.stored()) != nil || last != nil && bytes.Compare(last.key(), l.key()) >= 0 {
			return false
		}
		last = l
	}
	return true
}

// Mend makes the pages durable, once none is Left, and puts them to use.
func (d *Damage) Mend() error {
	t, p := d.tree, d.tree.paging
	writer := p.base.edition.Next()
	for i, stub := range d.stubs {
		writer.Replace(stub.page(), d.pages[i])
	}
	for _, page := range d.remade {
		page.write(writer)
	}
	mended := *p.base
	var err error
	if mended.edition, err = writer.Commit(p.note, math.MaxInt); err != nil {
		return err
	}
	p.former, p.base, p.newest, p.damage = append(p.former, p.base), &mended, &mended, nil
	t.past = append(t.past, t.current)
	t.publish(t.current.root, t.current.number)
	for _, call := range d.OnMended {
		if err := call(); err != nil {
			return err
		}
	}
	return nil
}
