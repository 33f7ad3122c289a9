package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"

	"harbor/codec"
)

// A Result is what one transaction did. A block's last result has a zero Tx, and holds the events
// that no transaction caused, such as payouts and slashes.
type Result struct {
	Tx TxID `json:"id"`
	// Failure is empty on success. Otherwise it is a short, stable code such as
	// "insufficient_funds", and only the fee was taken. Error text is never hashed. In a block's
	// own result, from rules version 2, it is why EveryBlock failed; the events stand all the same.
	Failure string  `json:"failure,omitempty" max:"32"`
	Events  []Event `json:"events"`
}

// CountEvents returns the number of events in an encoded result without decoding them, or 0 if it is none.
func CountEvents(encoded []byte) uint32 {
	// The failure is short enough for its length to take one byte.
	const failureAt = len(TxID{})
	if len(encoded) <= failureAt {
		return 0
	}
	count, _ := binary.Uvarint(encoded[min(failureAt+1+int(encoded[failureAt]), len(encoded)):])
	return uint32(count)
}

// A ResultTree is the Merkle tree of a block's results, from the leaves up. A node without a
// sibling moves up unchanged.
type ResultTree [][]Hash

// HashResult returns the leaf for a result's bytes.
func HashResult(encoded []byte) Hash {
	return sha256.Sum256(append(append(make([]byte, 0, 256), 0), encoded...))
}

func hashPair(left, right Hash) Hash {
	var pair [65]byte
	pair[0] = 1
	copy(pair[1:], left[:])
	copy(pair[33:], right[:])
	return sha256.Sum256(pair[:])
}

// NewResultTree builds the tree over one or more encoded results.
func NewResultTree(encoded [][]byte) ResultTree {
	growing := NewGrowingTree(len(encoded))
	for _, result := range encoded {
		growing.Add(result)
	}
	return growing.Finish()
}

// A GrowingTree is a ResultTree that takes one result at a time. It hashes each pair as soon as it is
// complete, which leaves Finish one hash for each level.
type GrowingTree struct{ levels ResultTree }

// NewGrowingTree makes room for about so many results.
func NewGrowingTree(expected int) *GrowingTree {
	levels, space := make(ResultTree, 0, bits.Len(uint(expected))+1), make([]Hash, 2*expected+32)
	for width := expected; width > 1; width = (width + 1) / 2 {
		levels, space = append(levels, space[:0:width]), space[width:]
	}
	return &GrowingTree{levels}
}

// Add takes the next encoded result.
func (g *GrowingTree) Add(encoded []byte) { g.put(0, HashResult(encoded)) }

func (g *GrowingTree) put(depth int, node Hash) {
	if depth == len(g.levels) {
		g.levels = append(g.levels, nil)
	}
	level := append(g.levels[depth], node)
	if g.levels[depth] = level; len(level)%2 == 0 {
		g.put(depth+1, hashPair(level[len(level)-2], node))
	}
}

// Finish returns the tree, which must have a result. No more may be added.
func (g *GrowingTree) Finish() ResultTree {
	depth := 0
	for ; len(g.levels[depth]) > 1; depth++ {
		if level := g.levels[depth]; len(level)%2 == 1 {
			g.put(depth+1, level[len(level)-1])
		}
	}
	return g.levels[:depth+1]
}

// Root returns what the header holds.
func (t ResultTree) Root() Hash { return t[len(t)-1][0] }

// Prove returns the siblings on the way from the result at index to the root.
func (t ResultTree) Prove(index uint32) []Hash {
	proof := make([]Hash, 0, len(t)-1)
	for _, level := range t {
		if sibling := int(index ^ 1); sibling < len(level) {
			proof = append(proof, level[sibling])
		}
		index /= 2
	}
	return proof
}

// A ProvenResult is a result with its place in a block.
type ProvenResult struct {
	Result
	Index uint32 `json:"index"`
	Proof []Hash `json:"proof" max:"18"`
}

// Verify checks that the result is the one at its index under header.
func (r *ProvenResult) Verify(header *Header) error {
	hash, proof := HashResult(codec.Encode(&r.Result)), r.Proof
	fits := r.Index <= header.TxCount
	for index, last := r.Index, header.TxCount; fits && last > 0; index, last = index/2, last/2 {
		switch {
		case index^1 > last:
		case len(proof) == 0:
			fits = false
		case index%2 == 0:
			hash, proof = hashPair(hash, proof[0]), proof[1:]
		default:
			hash, proof = hashPair(proof[0], hash), proof[1:]
		}
	}
	if !fits || len(proof) > 0 || hash != header.Results {
		return errors.New("the result is not the one that the block's header commits to")
	}
	return nil
}
