package chain

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"harbor/codec"
	"harbor/internal/shorthash"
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

// failureAt is where an encoded result has the length of its failure, which is short enough to take one byte.
const failureAt = len(TxID{})

// IsFailure reports whether an encoded result has a failure, without decoding it.
func IsFailure(encoded []byte) bool { return len(encoded) > failureAt && encoded[failureAt] > 0 }

// CountEvents returns the number of events in an encoded result without decoding them, or 0 if it is none.
func CountEvents(encoded []byte) uint32 {
	if len(encoded) <= failureAt {
		return 0
	}
	count, _ := binary.Uvarint(encoded[min(failureAt+1+int(encoded[failureAt]), len(encoded)):])
	return uint32(count)
}

// A ResultTree is the Merkle tree of a block's results, from the leaves up. A node without a
// sibling moves up unchanged.
type ResultTree [][]Hash

// What is hashed for a leaf, and for a pair of nodes, starts with its tag.
var leafTag, pairTag = []byte{0}, []byte{1}

// HashResult returns the leaf for a result's bytes.
func HashResult(encoded []byte) Hash {
	return shorthash.Sum(append(append(make([]byte, 0, 256), leafTag...), encoded...))
}

func hashPair(left, right Hash) Hash {
	return shorthash.Sum(append(append(append(make([]byte, 0, 65), pairTag...), left[:]...), right[:]...))
}

// NewResultTree builds the tree over one or more encoded results.
func NewResultTree(encoded [][]byte) ResultTree {
	growing := NewGrowingTree(len(encoded))
	for _, result := range encoded {
		growing.Add(result)
	}
	return growing.Finish()
}

// A GrowingTree is a ResultTree that takes one result at a time. It hashes a batch as soon as one is
// complete, which leaves Finish less than a batch on each level.
type GrowingTree struct {
	levels ResultTree
	// batch holds the results that wait to be hashed.
	batch   hashBatch
	waiting int
}

// NewGrowingTree makes room for about so many results.
func NewGrowingTree(expected int) *GrowingTree {
	levels, space := make(ResultTree, 0, bits.Len(uint(expected))+1), make([]Hash, 2*expected+32)
	for width := expected; width > 1; width = (width + 1) / 2 {
		levels, space = append(levels, space[:0:width]), space[width:]
	}
	return &GrowingTree{levels: levels}
}

// Add takes the next encoded result.
func (g *GrowingTree) Add(encoded []byte) {
	g.batch.put(g.waiting, leafTag, encoded)
	if g.waiting++; g.waiting == hashBatchSize {
		g.hashOnto(0)
		for depth := 0; len(g.unpaired(depth)) >= 2*hashBatchSize; depth++ {
			g.pairUp(depth)
		}
	}
}

// hashOnto adds the hashes of what waits to a level.
func (g *GrowingTree) hashOnto(depth int) {
	for len(g.levels) <= depth+1 {
		g.levels = append(g.levels, nil)
	}
	g.batch.sum(g.waiting)
	for i := range g.waiting {
		g.levels[depth] = append(g.levels[depth], g.batch.digest(i))
	}
	g.waiting = 0
}

func (g *GrowingTree) unpaired(depth int) []Hash { return g.levels[depth][2*len(g.levels[depth+1]):] }

// pairUp hashes the pairs that wait on a level, which are at most a batch.
func (g *GrowingTree) pairUp(depth int) {
	for nodes := g.unpaired(depth); len(nodes) > 1; nodes = nodes[2:] {
		g.batch.putPair(g.waiting, pairTag, &nodes[0], &nodes[1])
		g.waiting++
	}
	g.hashOnto(depth + 1)
}

// Finish returns the tree, which must have a result. No more may be added.
func (g *GrowingTree) Finish() ResultTree {
	g.hashOnto(0)
	depth := 0
	for ; len(g.levels[depth]) > 1; depth++ {
		g.pairUp(depth)
		g.levels[depth+1] = append(g.levels[depth+1], g.unpaired(depth)...)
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
	Proof []Hash `json:"proof" max:"19"`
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
