package state

import (
	"bytes"
	"iter"
)

// A Change is an entry that was set, or a key that was deleted.
type Change struct {
	Key, Value []byte
	Deleted    bool
}

// ChangesSince yields, in order of key, what turns an earlier version of the same tree into v. A nil
// version stands for the empty state. It enters no subtree that the two share.
func (v *Version) ChangesSince(earlier *Version) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		before, after := walkOf(earlier), walkOf(v)
		for before.top() != none || after.top() != none {
			old, current := before.top(), after.top()
			switch {
			case old == current:
				before.skip()
				after.skip()
			case old.isBranch() && before.at() <= after.at():
				before.enter()
			case current.isBranch():
				after.enter()
			default:
				if !yield(leafChange(&before, &after)) {
					return
				}
			}
		}
	}
}

// leafChange takes the lower of two walks' leaves, or both if they have one key.
func leafChange(before, after *walk) Change {
	order := 1
	if after.top() == none {
		order = -1
	} else if before.top() != none {
		order = bytes.Compare(before.view.leaf(before.top()).key(), after.view.leaf(after.top()).key())
	}
	if order < 0 {
		return Change{Key: before.view.leaf(before.skip()).key(), Deleted: true}
	}
	if order == 0 {
		before.skip()
	}
	leaf := after.view.leaf(after.skip())
	return Change{Key: leaf.key(), Value: after.view.value(leaf)}
}

// A walk holds the subtrees that are yet to be visited, the next one last.
type walk struct {
	view    *view
	pending []ref
}

func walkOf(v *Version) walk {
	if v == nil {
		return walk{}
	}
	return walk{view: &v.held().view, pending: []ref{v.held().root}}
}

func (w *walk) top() ref {
	if len(w.pending) == 0 {
		return none
	}
	return w.pending[len(w.pending)-1]
}

func (w *walk) at() position {
	if !w.top().isBranch() {
		return endPosition
	}
	return w.view.branch(w.top()).at
}

func (w *walk) skip() ref {
	node, _ := pop(&w.pending)
	return node
}

func (w *walk) enter() {
	branch := w.view.branch(w.skip())
	w.pending = append(w.pending, branch.child[1], branch.child[0])
}
