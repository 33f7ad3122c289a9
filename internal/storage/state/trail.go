package state

import (
	"slices"

	"harbor/chain"
)

// TrailOf takes a Recorder's proof of one entry, whose value is a hash. It returns the trail from that hash to the root.
func TrailOf(proof []byte) chain.Trail {
	return (&proofReader{rest: proof}).trail()
}

// trail reads one subtree. It returns nil if that is pruned, and its hash is then in content.
func (r *proofReader) trail() chain.Trail {
	switch {
	case !r.next() || r.tag == tagPruned:
		return nil
	case r.tag != tagBranch:
		return chain.Trail{{Before: appendEntryInput(nil, hashedSmallEntry, r.key, nil)}}
	}
	var input branchInput
	input.setPosition(r.at)
	head := input[:len(input)-2*len(chain.Hash{})]
	if left := r.trail(); left != nil {
		r.next()
		return append(left, chain.Step{Before: head, After: r.content})
	}
	before := slices.Concat(head, r.content)
	return append(r.trail(), chain.Step{Before: before})
}
