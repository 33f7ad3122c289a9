package state

import "bytes"

// A view is one trie in some pages. Drafts, versions, recorders and partial trees all look keys up
// through it, which is why a proof gives the same answers as the tree that it was cut from.
type view struct {
	*pages
	root ref
}

// A lookup is an answer and its grounds. It entered no node but those above its two leaves.
type lookup struct {
	// nearest is the leaf that the bits of the wanted key lead to.
	nearest ref
	// next is the leaf that is the answer if found is set. Otherwise it is none, or shows by its
	// key that there is no answer.
	next  ref
	found bool
}

func (v *view) descend(key []byte) ref {
	node := v.root
	for node.isBranch() {
		branch := v.branch(node)
		node = branch.child[branch.at.side(key)]
	}
	return node
}

func (v *view) get(key []byte) lookup { return v.match(key, v.descend(key)) }

// leafWith returns the leaf at node if it holds key, and otherwise nil. The node may be none.
func (v *view) leafWith(node ref, key []byte) leaf {
	if node != none {
		if leaf := v.leaf(node); bytes.Equal(leaf.key(), key) {
			return leaf
		}
	}
	return nil
}

func (v *view) match(key []byte, nearest ref) lookup {
	if v.leafWith(nearest, key) == nil {
		return lookup{nearest: nearest}
	}
	return lookup{nearest: nearest, next: nearest, found: true}
}

// startOf returns the lowest key that a seek may find.
func startOf(prefix, from []byte) []byte {
	if bytes.Compare(from, prefix) < 0 {
		return prefix
	}
	return from
}

func (v *view) seek(prefix, from []byte) lookup {
	from = startOf(prefix, from)
	l := v.get(from)
	if !l.found && l.nearest != none {
		l.next = v.successor(from, firstDifference(from, v.leaf(l.nearest).key()))
	}
	l.found = l.next != none && bytes.HasPrefix(v.leaf(l.next).key(), prefix)
	return l
}

// successor returns the first leaf after an absent key, which parts from the trie at fork. With the
// fork wholeKey, it returns the first after the leaf that the key leads to.
func (v *view) successor(key []byte, fork position) ref {
	node, after := v.root, none
	for node.isBranch() && v.branch(node).at < fork {
		branch := v.branch(node)
		side := branch.at.side(key)
		if side == 0 {
			after = branch.child[1]
		}
		node = branch.child[side]
	}
	// The keys under node agree at fork, so all of them are after key or all before.
	if fork != wholeKey && fork.side(key) == 0 {
		after = node
	}
	return v.leftmost(after)
}

func (p *pages) leftmost(node ref) ref {
	for node.isBranch() {
		node = p.branch(node).child[0]
	}
	return node
}

// entry returns what Seek returns for a lookup.
func (v *view) entry(l lookup) (key, value []byte, found bool) {
	if !l.found {
		return nil, nil, false
	}
	leaf := v.leaf(l.next)
	return leaf.key(), v.value(leaf), true
}

// valueOf turns what Seek returns into what Get returns.
func valueOf(_, value []byte, found bool) ([]byte, bool) { return value, found }
