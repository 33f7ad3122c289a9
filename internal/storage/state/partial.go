package state

import (
	"errors"

	"harbor/chain"
)

// ErrNotCovered says that a proof lacks what a read needed.
var ErrNotCovered = errors.New("the proof of state does not cover everything that was read")

// A Partial is the part of a state that a proof shows. A read that the proof does not cover finds
// nothing and sets Err, so no answer may be trusted until Err has been checked. It belongs to one
// goroutine.
type Partial struct {
	arena arena
	view  view
	// pruned is the one leaf that stands in for every subtree that is left out.
	pruned ref
	err    error
	// reached is nil except in Narrow.
	reached reach
}

// OpenProof checks untrusted bytes against a trusted root.
func OpenProof(root chain.Hash, proof []byte) (*Partial, error) {
	if err := checkProof(root, proof); err != nil {
		return nil, err
	}
	p := new(Partial)
	p.pruned = p.arena.newLeaf(nil, nil)
	p.view = view{&p.arena.pages, p.load(&proofReader{rest: proof})}
	return p, nil
}

// load builds one subtree of a checked proof.
func (p *Partial) load(r *proofReader) ref {
	if !r.next() {
		return none
	}
	switch r.tag {
	case tagPruned:
		return p.pruned
	case tagEntry:
		return p.arena.newLeaf(r.key, r.content)
	case tagWithheld:
		return p.arena.newLargeLeaf(r.key, blob{})
	default:
		at := r.at
		return p.arena.newBranch(at, p.load(r), p.load(r))
	}
}

// Get returns the value at key.
func (p *Partial) Get(key []byte) (value []byte, found bool) {
	return valueOf(p.covered(p.view.get(key)))
}

// Seek returns the first entry whose key starts with prefix and is not before from.
func (p *Partial) Seek(prefix, from []byte) (key, value []byte, found bool) {
	return p.covered(p.view.seek(prefix, from))
}

// covered passes on an answer only if the lookup met nothing that is left out. It then took the
// very steps that it takes in the whole tree.
func (p *Partial) covered(l lookup) (key, value []byte, found bool) {
	p.reached.add(&p.view, lookup{p.shown(l.nearest), p.shown(l.next), l.found})
	key, value, found = p.view.entry(l)
	if l.nearest == p.pruned || l.next == p.pruned || found && value == nil {
		p.err = ErrNotCovered
		return nil, nil, false
	}
	return key, value, found
}

// shown returns a leaf, or none if it is left out.
func (p *Partial) shown(node ref) ref {
	if node == p.pruned {
		return none
	}
	return node
}

// Err returns ErrNotCovered if any read so far went beyond the proof.
func (p *Partial) Err() error { return p.err }
