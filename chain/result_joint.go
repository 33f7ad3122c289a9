package chain

import (
	"errors"
	"math/bits"
	"slices"
)

var errFalseResults = errors.New("the results are not those that the block's header commits to")

// ProveJointly returns one proof for the results at some indexes, which must ascend. It holds the
// siblings that do not follow from those results, level by level from the leaves, and from the left.
func (t ResultTree) ProveJointly(indexes []uint32) (proof []Hash) {
	known := slices.Clone(indexes)
	for _, level := range t {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			if sibling := index ^ 1; i+1 < len(known) && known[i+1] == sibling {
				i++
			} else if int(sibling) < len(level) {
				proof = append(proof, level[sibling])
			}
			parents = append(parents, index/2)
		}
		known = parents
	}
	return proof
}

// A branch is a node of a result tree, with the proofs of the results below it that are being verified.
type branch struct {
	index  uint32
	hash   Hash
	proofs [][]Hash
}

func (b branch) noteSibling(sibling Hash) {
	for i := range b.proofs {
		b.proofs[i] = append(b.proofs[i], sibling)
	}
}

// VerifyJointly checks that encoded results are those at their indexes under a header, and hashes
// each node of the tree once. It returns the proof that Prove would give for each.
func (h *Header) VerifyJointly(indexes []uint32, encoded [][]byte, proof []Hash) ([][]Hash, error) {
	return h.verifyJointly(indexes, encoded, proof, true)
}

// CheckJointly is VerifyJointly for a caller that keeps no proofs, which are most of its cost.
func (h *Header) CheckJointly(indexes []uint32, encoded [][]byte, proof []Hash) error {
	_, err := h.verifyJointly(indexes, encoded, proof, false)
	return err
}

func (h *Header) verifyJointly(indexes []uint32, encoded [][]byte, proof []Hash, provesEach bool) (proofs [][]Hash, _ error) {
	if len(indexes) == 0 || len(indexes) != len(encoded) || len(indexes)-1 > int(h.TxCount) {
		return nil, errFalseResults
	}
	known := make([]branch, len(indexes))
	if provesEach {
		proofs = make([][]Hash, len(indexes))
	}
	for i, index := range indexes {
		if index > h.TxCount || i > 0 && index <= indexes[i-1] {
			return nil, errFalseResults
		}
		known[i] = branch{index: index, hash: HashResult(encoded[i])}
		if provesEach {
			proofs[i], known[i].proofs = make([]Hash, 0, bits.Len32(h.TxCount)), proofs[i:i+1]
		}
	}
	for last := h.TxCount; last > 0; last /= 2 {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			node, sibling := known[i], branch{index: known[i].index ^ 1}
			switch {
			case sibling.index > last:
				parents = append(parents, branch{node.index / 2, node.hash, node.proofs})
				continue
			case i+1 < len(known) && known[i+1].index == sibling.index:
				i++
				sibling = known[i]
			case len(proof) == 0:
				return nil, errFalseResults
			default:
				sibling.hash, proof = proof[0], proof[1:]
			}
			parents = append(parents, join(node, sibling))
		}
		known = parents
	}
	if len(proof) > 0 || known[0].hash != h.Results {
		return nil, errFalseResults
	}
	return proofs, nil
}

// join returns the parent of two branches. Any proofs of the sibling lie right behind those of the node.
func join(node, sibling branch) branch {
	node.noteSibling(sibling.hash)
	sibling.noteSibling(node.hash)
	left, right := node.hash, sibling.hash
	if sibling.index < node.index {
		left, right = right, left
	}
	return branch{node.index / 2, hashPair(left, right), node.proofs[:len(node.proofs)+len(sibling.proofs)]}
}
