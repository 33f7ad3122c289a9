package state

import (
	"bytes"
	"maps"
	"slices"
	"sort"
)

// A Recorder reads a Version and remembers what a proof of its answers needs. It belongs to one
// goroutine, and ends with the release of its Version.
type Recorder struct {
	version *Version
	reached reach
}

// A reach holds the leaves that lookups ended in, and whether their value was returned.
type reach map[ref]bool

func (r reach) add(l lookup) {
	for _, leaf := range []ref{l.nearest, l.next} {
		if leaf != none {
			r[leaf] = r[leaf] || l.found && leaf == l.next
		}
	}
}

func (r reach) inOrder(v *view) []ref {
	return slices.SortedFunc(maps.Keys(r), func(a, b ref) int { return bytes.Compare(v.leaf(a).key(), v.leaf(b).key()) })
}

// divide parts leaves that are in order between the sides of a branch.
func (v *view) divide(at position, leaves []ref) (left, right []ref) {
	split := sort.Search(len(leaves), func(i int) bool { return at.side(v.leaf(leaves[i]).key()) == 1 })
	return leaves[:split], leaves[split:]
}

// Record starts a recording.
func (v *Version) Record() *Recorder { return &Recorder{version: v, reached: reach{}} }

// Get returns the value at key.
func (r *Recorder) Get(key []byte) (value []byte, found bool) {
	return valueOf(r.note(r.version.held().get(key)))
}

// Seek returns the first entry whose key starts with prefix and is not before from.
func (r *Recorder) Seek(prefix, from []byte) (key, value []byte, found bool) {
	return r.note(r.version.held().seek(prefix, from))
}

func (r *Recorder) note(l lookup) (key, value []byte, found bool) {
	r.reached.add(l)
	return r.version.held().entry(l)
}

// Proof returns the bytes from which OpenProof answers every read so far.
func (r *Recorder) Proof() []byte {
	v := &r.version.held().view
	if v.root == none {
		return []byte{}
	}
	return r.appendSubtree(make([]byte, 0, 1024), v, v.root, r.reached.inOrder(v))
}

// appendSubtree writes node, pruned to the paths to some of its leaves, which are in order.
func (r *Recorder) appendSubtree(out []byte, v *view, node ref, leaves []ref) []byte {
	if len(leaves) == 0 {
		return v.appendPruned(out, node)
	}
	if !node.isBranch() {
		return v.appendLeaf(out, node, r.reached[node])
	}
	branch := v.branch(node)
	left, right := v.divide(branch.at, leaves)
	out = r.appendSubtree(appendBranch(out, branch.at), v, branch.child[0], left)
	return r.appendSubtree(out, v, branch.child[1], right)
}
