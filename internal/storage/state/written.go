package state

import "hash/maphash"

// writtenLeaves holds some of the leaves that a draft has written since it last hashed, each in the
// slot that its key picks. All the branches above such a leaf are the draft's own and stale, so a
// value of the same length can be written over it with no other change.
//
// A block writes a few keys thousands of times, such as its leader's balance or a validator's stake.
// Keys that share a slot only cost each other a walk.
type writtenLeaves [2048]ref

var writtenSeed = maphash.MakeSeed()

func (w *writtenLeaves) slot(key []byte) *ref {
	return &w[maphash.Bytes(writtenSeed, key)%uint64(len(w))]
}
