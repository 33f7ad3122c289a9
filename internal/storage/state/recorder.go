package state

import (
	"bytes"
	"slices"
	"sort"
)

// A Recorder reads a Version and remembers what a proof of its answers needs. It belongs to one
// goroutine, and ends with the release of its Version.
type Recorder struct {
	version *Version
	reached reach
}

// A reach holds the keys of the entries that lookups ended in, and whether their value was returned.
type reach map[string]bool

// add does nothing to a nil reach.
func (r reach) add(v *view, l lookup) {
	for _, node := range [...]ref{l.nearest, l.next} {
		if r != nil && node != none {
			key, isReturned := v.leaf(node).key(), l.found && node == l.next
			if was, held := r[string(key)]; !held || isReturned && !was {
				r[string(key)] = isReturned
			}
		}
	}
}

func (r reach) inOrder() [][]byte {
	keys := make([][]byte, 0, len(r))
	for key := range r {
		keys = append(keys, []byte(key))
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// divide parts keys that are in order, and agree before a position, between the sides of a branch there.
func divide(at position, keys [][]byte) (left, right [][]byte) {
	split := sort.Search(len(keys), func(i int) bool { return at.side(keys[i]) == 1 })
	return keys[:split], keys[split:]
}

// Record starts a recording.
func (v *Version) Record() *Recorder { return &Recorder{version: v, reached: reach{}} }

// Get returns the value at key.
func (r *Recorder) Get(key []byte) (value []byte, found bool) {
	return r.reader().get(&r.version.held().view, key)
}

// Seek returns the first entry whose key starts with prefix and is not before from.
func (r *Recorder) Seek(prefix, from []byte) (key, value []byte, found bool) {
	return r.reader().seek(&r.version.held().view, prefix, from)
}

func (r *Recorder) reader() reader { return r.version.reader(r.reached) }

// Proof returns the bytes from which OpenProof answers every read so far.
func (r *Recorder) Proof() []byte {
	v := &r.version.held().view
	if v.root == none {
		return []byte{}
	}
	return r.appendSubtree(make([]byte, 0, 1024), v, v.root, r.reached.inOrder())
}

// appendSubtree writes node, pruned to the paths to some of its keys, which are in order.
func (r *Recorder) appendSubtree(out []byte, v *view, node ref, keys [][]byte) []byte {
	if len(keys) == 0 {
		return v.appendPruned(out, node)
	}
	if !node.isBranch() {
		isNeeded := r.reached[string(keys[0])]
		if l := v.leaf(node); l.isSubtree() || l.isStub() && isNeeded {
			r.reader().below(l, func(inner *view) { out = r.appendSubtree(out, inner, inner.root, keys) })
			return out
		}
		return v.appendLeaf(out, node, isNeeded)
	}
	branch := v.branch(node)
	left, right := divide(branch.at, keys)
	out = r.appendSubtree(appendBranch(out, branch.at), v, branch.child[0], left)
	return r.appendSubtree(out, v, branch.child[1], right)
}
