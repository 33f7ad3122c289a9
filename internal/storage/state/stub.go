package state

import (
	"bytes"
	"encoding/binary"

	"harbor/chain"
	"harbor/internal/storage/pagestore"
)

// A stub is a leaf that stands for something on disk: a subtree, or an entry with a large value.
//
// A subtree's stub has the position of its top branch and its hash. Its key is the lowest that has the bits
// which all the subtree's keys share. So it sorts, and parts from other keys, just as the subtree does.
// A value's stub has the position wholeKey, the entry's key, and the value's digest.
//
// Both name a page. In a page that is exact. In memory it is a guess, since checkpoints move entries.
// A stub in a page also says how many bytes of a proof it stands for, so spans can be measured without reading them.
const (
	stubMark           = 0xfffe
	stubBytes          = 2 + 4 + len(chain.Hash{}) + 4
	wholeKey  position = 0xffff
	// manyBytes is the size of a stub that stands for more than any span holds, or of one that was made in memory.
	manyBytes = 1 << 30
)

func (l leaf) isStub() bool    { return l.mark() == stubMark }
func (l leaf) isSubtree() bool { return l.isStub() && l.top() != wholeKey }

func (l leaf) top() position { return position(binary.LittleEndian.Uint16(l[l.keyEnd():])) }

func (l leaf) page() pagestore.Number {
	return pagestore.Number(binary.LittleEndian.Uint32(l[l.keyEnd()+2:]))
}

func (l leaf) digest() *chain.Hash { return (*chain.Hash)(l[l.keyEnd()+6:]) }

// stubHash returns the hash of what a stub stands for.
func (l leaf) stubHash() chain.Hash {
	if l.top() == wholeKey {
		return hashEntry(hashedLargeEntry, l.key(), l.digest()[:])
	}
	return *l.digest()
}

// hides reports whether the leaf is a stub, and only the disk can say what key holds.
func (l leaf) hides(key []byte) bool { return l.isStub() && sharedBits(l.key(), key) >= l.top() }

// sharedBits is firstDifference for keys that may be the same.
func sharedBits(a, b []byte) position {
	if bytes.Equal(a, b) {
		return wholeKey
	}
	return firstDifference(a, b)
}

func appendLeafStart(out, key []byte, mark uint16) []byte {
	return append(binary.LittleEndian.AppendUint16(append(out, byte(len(key))), mark), key...)
}

// appendStub takes any key below the stub. One that is for a page then needs withProofBytes.
func appendStub(out, key []byte, top position, page pagestore.Number, digest *chain.Hash) []byte {
	switch whole, bit := int(top>>4), top&15; {
	case top == wholeKey:
		out = appendLeafStart(out, key, stubMark)
	case bit == 0:
		out = appendLeafStart(out, key[:whole], stubMark)
	default:
		out = appendLeafStart(out, key[:whole+1], stubMark)
		out[len(out)-1] &^= 0xff >> (bit - 1)
	}
	out = binary.LittleEndian.AppendUint16(out, uint16(top))
	out = append(binary.LittleEndian.AppendUint32(out, uint32(page)), digest[:]...)
	return binary.LittleEndian.AppendUint32(out, manyBytes)
}

// withProofBytes completes the stub of a page, which is at the end of out.
func withProofBytes(out []byte, page run) []byte {
	size := -branchProofBytes
	for l := range page.leaves {
		size = min(size+branchProofBytes+l.proofBytes(), manyBytes)
	}
	return binary.LittleEndian.AppendUint32(out[:len(out)-4], uint32(size))
}

// proofBytes returns how much of a proof a stub, or an entry in a run, takes if nothing is left out.
func (l leaf) proofBytes() int {
	if l.isStub() {
		return int(binary.LittleEndian.Uint32(l[l.size()-4:]))
	}
	return entryProofBytes(len(l.key()), len(l.stored()))
}

// A run is leaves side by side in order of key, which together make one subtree. A page is a run. An entry
// with a large value is always alone in its run, and the value takes up all that follows the key.
type run []byte

// first returns the first leaf of a run that is not empty, cut to its size.
func (r run) first() leaf {
	if l := leaf(r); !l.isLarge() {
		return l[:l.size()]
	}
	return leaf(r)
}

func (r run) leaves(yield func(leaf) bool) {
	for len(r) > 0 {
		l := r.first()
		if r = r[len(l):]; !yield(l) {
			return
		}
	}
}

// stored returns the value of an entry that is in a run.
func (l leaf) stored() []byte { return l[l.keyEnd():] }

// top returns the position of a run's top branch, or wholeKey for one leaf. It fails if the run is empty or cut short.
func (r run) top() (top position, ok bool) {
	var last leaf
	for rest := r; len(rest) > 0; rest = rest[len(last):] {
		if len(rest) < leafHeader || leaf(rest).size() > len(rest) {
			return 0, false
		}
		last = rest.first()
	}
	if last == nil {
		return 0, false
	}
	return sharedBits(leaf(r).key(), last.key()), true
}

// plant stores a copy of a run as a subtree with stale branches.
func (a *arena) plant(r run) ref {
	grown := sapling{edge: a.edge[:0]}
	for l := range r.leaves {
		var node ref
		if l.isLarge() {
			node = a.newLeaf(l.key(), l.stored())
		} else {
			node = a.copyLeaf(l)
		}
		grown.add(a, node)
	}
	a.edge = grown.edge
	return grown.finish(a, 0)
}
