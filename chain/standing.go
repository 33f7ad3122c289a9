package chain

import (
	"crypto/sha256"
	"slices"
)

// A Step hashes a value with some bytes on either side of it.
type Step struct {
	Before Bytes `json:"before" max:"256"`
	After  Bytes `json:"after" max:"256"`
}

// The limits of a trail.
const (
	MaxTrailSteps = 128
	MaxStepBytes  = 256
)

// A Trail shows that one hash was computed from another, and so is the younger of the two. That holds whatever
// the steps mean. So one trail can lead from a nonce through each node that folded it, and up a ledger's state.
type Trail []Step

// From returns where the trail leads from a nonce.
func (t Trail) From(nonce Hash) Hash {
	for _, step := range t {
		nonce = sha256.Sum256(slices.Concat(step.Before, nonce[:], step.After))
	}
	return nonce
}

// A Fold is a Merkle tree that makes one hash of many nonces.
type Fold struct{ tree ResultTree }

// FoldOf folds one or more nonces.
func FoldOf(nonces []Hash) Fold {
	growing := NewGrowingTree(len(nonces))
	for i := range nonces {
		growing.Add(nonces[i][:])
	}
	return Fold{growing.Finish()}
}

// Root returns the hash that stands for all the nonces.
func (f Fold) Root() Hash { return f.tree.Root() }

// Trail leads from the nonce at index to the root.
func (f Fold) Trail(index int) Trail {
	trail := Trail{{Before: leafTag}}
	for _, level := range f.tree {
		switch sibling := index ^ 1; {
		case sibling < index:
			trail = append(trail, Step{Before: slices.Concat(pairTag, level[sibling][:])})
		case sibling < len(level):
			trail = append(trail, Step{Before: pairTag, After: level[sibling][:]})
		}
		index /= 2
	}
	return trail
}

// A Whereabouts is a validator's signed word of how far it had got when it saw a nonce. One that has lost its
// data (rule R4) gives none.
type Whereabouts struct {
	Key PublicKey `json:"key"`
	Position
	// Unlocked means that it holds no lock at that height, and so has committed no block there.
	Unlocked  bool      `json:"unlocked"`
	Signature Signature `json:"signature"`
}

// WhereaboutsDigest is what a Whereabouts signs. Without the claim of no lock, it says no more than a PositionDigest.
func WhereaboutsDigest(domain Domain, nonce Hash, position Position, unlocked bool) Hash {
	if !unlocked {
		return PositionDigest(domain, nonce, position, false)
	}
	return hashOf("unlocked", &struct {
		Domain   Domain
		Nonce    Hash
		Position Position
	}{domain, nonce, position})
}

// Signed returns the signature, ready to check.
func (w *Whereabouts) Signed(domain Domain, nonce Hash) Signed {
	return Signed{w.Key, WhereaboutsDigest(domain, nonce, w.Position, w.Unlocked), w.Signature}
}

// Precedes reports whether the validator had committed no block at a height, or above it.
func (w *Whereabouts) Precedes(height uint64) bool {
	return w.Height < height || w.Height == height && w.Unlocked
}
