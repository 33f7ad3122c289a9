package state

import (
	"bytes"

	"harbor/internal/storage/pagestore"
)

// A hand goes round the trie in order of key, a little with each block, while the cache is over its budget.
// It puts stubs in the place of subtrees that are on disk and have not been loaded or written for a while.
type hand struct {
	// next is the key at which it goes on, or nil at the start of a lap.
	next []byte
	// lapStart is the generation in which this lap began, and minAge half the length of the one before.
	lapStart, minAge uint64
	// wasEnough says that this lap has brought the cache within its budget at some time. After a lap that has
	// not, the hand isPressed, and also gives up the stubs of whole pages.
	wasEnough, isPressed bool
}

const (
	// A sweep visits at most so many nodes for each that its draft has made, and so many more.
	visitsPerNode, leastVisits = 4, 4096
	// mostFolded bounds the leaves that give way to one stub in one step.
	mostFolded = 256
)

// A sweep is the hand's work in one draft. Like a load, it copies paths and leaves the root's hash as it was.
type sweep struct {
	*Draft
	*hand
	// from is where the sweep starts. A node may go if it has at least the age oldEnough.
	from      []byte
	oldEnough uint64
	// The sweep stops when either of these is used up.
	excessBytes, visits int
	stub                []byte
}

// evict ends a draft's changes. The draft has no stale branch.
func (d *Draft) evict() {
	p := d.tree.paging
	if p == nil || d.isSealed {
		return
	}
	h := &p.hand
	s := sweep{Draft: d, hand: h, from: h.next, excessBytes: d.tree.excessBytes()}
	if s.excessBytes <= 0 {
		if h.wasEnough = true; h.next == nil {
			h.lapStart, h.isPressed = d.number, false
		}
		return
	}
	s.oldEnough, s.visits = max(d.number-p.base.generation, h.minAge), visitsPerNode*len(d.made)+leastVisits
	h.next, d.last = nil, place{}
	d.view.root = s.visit(d.view.root, s.from != nil)
	if h.wasEnough = h.wasEnough || s.excessBytes <= 0; h.next == nil {
		*h = hand{lapStart: d.number, minAge: (d.number - min(h.lapStart, d.number)) / 2, isPressed: !h.wasEnough && h.minAge <= d.number-p.base.generation}
	}
}

// isOld errs only towards false, when the count of generations has wrapped around.
func (s *sweep) isOld(born stamp) bool { return uint64(stamp(s.number)-born) >= s.oldEnough }

// visit returns what takes a node's place. atEdge says that the sweep starts below it.
func (s *sweep) visit(node ref, atEdge bool) ref {
	v := &s.view
	if node == none || s.next != nil {
		return node
	}
	if s.visits--; !atEdge && (s.visits < 0 || s.excessBytes <= 0) {
		s.next = bytes.Clone(v.leaf(v.leftmost(node)).key())
		return node
	}
	if !node.isBranch() {
		if s.tree.arena.blobBytes > 0 {
			if l := v.leaf(node); l.isLarge() && s.isOld(v.blobs[l.blob()].born) {
				return s.fold(node, appendStub(s.stub[:0], l.key(), wholeKey, 0, &v.blobs[l.blob()].digest))
			}
		}
		return node
	}
	old := *v.branch(node)
	if found := (survey{}); s.isOld(old.born) && s.mayFold(node, &found) {
		return s.fold(node, appendStub(s.stub[:0], v.leaf(v.leftmost(node)).key(), old.at, found.page, v.branchHash(node)))
	}
	swept, startsRight := old, atEdge && old.at.side(s.from) == 1
	if !startsRight {
		swept.child[0] = s.visit(old.child[0], atEdge)
	}
	if swept.child[1] = s.visit(old.child[1], startsRight); swept == old {
		return node
	}
	copied := s.tree.arena.placeBranch()
	*v.branch(copied), *v.branchHash(copied) = swept, *v.branchHash(node)
	s.made, s.replaced.branches = append(s.made, copied), append(s.replaced.branches, node)
	return copied
}

// A survey is what mayFold has seen of a subtree.
type survey struct {
	leaves int
	page   pagestore.Number
}

// mayFold reports whether a subtree is small, and seems to lie in one page.
func (s *sweep) mayFold(node ref, found *survey) bool {
	if node.isBranch() {
		branch := s.view.branch(node)
		return s.mayFold(branch.child[0], found) && s.mayFold(branch.child[1], found)
	}
	if l := s.view.leaf(node); l.isSubtree() && l.page() != 0 {
		if found.page != 0 && found.page != l.page() && !s.isPressed {
			return false
		}
		found.page = l.page()
	}
	found.leaves++
	return found.leaves <= mostFolded
}

func (s *sweep) fold(node ref, stub leaf) ref {
	s.drop(node)
	folded := s.tree.arena.copyLeaf(stub)
	s.adopt(folded)
	s.stub, s.excessBytes = stub, s.excessBytes+s.view.leafBytes(folded)
	return folded
}

func (s *sweep) drop(node ref) {
	if node.isBranch() {
		s.replaced.branches, s.excessBytes = append(s.replaced.branches, node), s.excessBytes-branchBytes
		s.drop(s.view.branch(node).child[0])
		s.drop(s.view.branch(node).child[1])
		return
	}
	s.excessBytes -= s.view.leafBytes(node)
	if l := s.view.leaf(node); l.isStub() {
		s.replaced.leaves = append(s.replaced.leaves, node)
	} else {
		s.addChange(change{tag: tagOf(l.key()), newest: node, committed: node, evicted: true})
	}
}

func (t *Tree) excessBytes() int {
	return max(t.liveBytes()-t.paging.limits.CacheBytes, t.arena.usedUnits*leafUnit-mostCachedLeafBytes)
}

// liveBytes estimates the cache without the nodes that only wait to be freed.
func (t *Tree) liveBytes() int {
	const usualLeafBytes = 32
	size := func(n nodes) int { return len(n.branches)*branchBytes + len(n.leaves)*usualLeafBytes }
	live := t.arena.usedBytes()
	for _, g := range t.past {
		live -= size(g.replaced)
	}
	for _, d := range t.drafts {
		live -= size(d.replaced)
	}
	return live
}
