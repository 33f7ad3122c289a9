package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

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
	level := make([]Hash, len(encoded))
	for i, result := range encoded {
		level[i] = HashResult(result)
	}
	tree := ResultTree{level}
	for len(level) > 1 {
		above := make([]Hash, (len(level)+1)/2)
		for i := range above {
			if above[i] = level[2*i]; 2*i+1 < len(level) {
				above[i] = hashPair(level[2*i], level[2*i+1])
			}
		}
		tree, level = append(tree, above), above
	}
	return tree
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
	Proof []Hash `json:"proof" max:"16"`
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
