package state

import (
	"bytes"

	"harbor/chain"
)

// A Hasher finds the root that a Builder would, but keeps only one path of the tree. So a state from
// anyone can be checked without the memory to hold it. The zero value has no entries.
type Hasher struct {
	// edge holds the branches that await their right child, from the root down.
	edge []halfHashed
	// last is the hash of the newest entry, which is in no branch yet.
	last    chain.Hash
	lastKey []byte
	started bool
}

type halfHashed struct {
	at   position
	left chain.Hash
}

// AddSpan adds the entries of the next span from its proof, as Builder.AddSpan does, and shows each
// to visit. They are unproven until Root has been compared.
func (h *Hasher) AddSpan(span Span, proof []byte, visit func(key, value []byte)) error {
	return span.entries(proof, func(key, value []byte) error {
		if h.started {
			if bytes.Compare(h.lastKey, key) >= 0 {
				return errDisordered
			}
			fork := firstDifference(h.lastKey, key)
			left := h.finish(fork)
			h.edge = append(h.edge, halfHashed{fork, left})
		}
		h.last, h.lastKey, h.started = hashValue(key, value), append(h.lastKey[:0], key...), true
		visit(key, value)
		return nil
	})
}

// Root ends the hasher, and returns the hash of the state that holds its entries.
func (h *Hasher) Root() chain.Hash {
	if !h.started {
		return emptyRoot
	}
	return h.finish(0)
}

func (h *Hasher) finish(from position) chain.Hash {
	hash := h.last
	for len(h.edge) > 0 && h.edge[len(h.edge)-1].at >= from {
		branch, _ := pop(&h.edge)
		hash = hashBranch(branch.at, &branch.left, &hash)
	}
	return hash
}
