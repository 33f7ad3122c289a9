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
	// reached holds the leaves that lookups ended in, and whether their value was returned.
	reached map[ref]bool
}

// Record starts a recording.
func (v *Version) Record() *Recorder { return &Recorder{version: v, reached: map[ref]bool{}} }

// Get returns the value at key.
func (r *Recorder) Get(key []byte) (value []byte, found bool) {
	return valueOf(r.note(r.version.held().get(key)))
}

// Seek returns the first entry whose key starts with prefix and is not before from.
func (r *Recorder) Seek(prefix, from []byte) (key, value []byte, found bool) {
	return r.note(r.version.held().seek(prefix, from))
}

func (r *Recorder) note(l lookup) (key, value []byte, found bool) {
	for _, leaf := range []ref{l.nearest, l.next} {
		if leaf != none {
			r.reached[leaf] = r.reached[leaf] || l.found && leaf == l.next
		}
	}
	return r.version.held().entry(l)
}

// Proof returns the bytes from which OpenProof answers every read so far.
func (r *Recorder) Proof() []byte {
	v := &r.version.held().view
	if v.root == none {
		return []byte{}
	}
	leaves := slices.SortedFunc(maps.Keys(r.reached), func(a, b ref) int {
		return bytes.Compare(v.leaf(a).key(), v.leaf(b).key())
	})
	return r.appendSubtree(make([]byte, 0, 1024), v, v.root, leaves)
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
	split := sort.Search(len(leaves), func(i int) bool { return branch.at.side(v.leaf(leaves[i]).key()) == 1 })
	out = r.appendSubtree(appendBranch(out, branch.at), v, branch.child[0], leaves[:split])
	return r.appendSubtree(out, v, branch.child[1], leaves[split:])
}
