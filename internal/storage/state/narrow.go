package state

import (
	"harbor/app"
	"harbor/chain"
)

// Narrow returns a proof with only what some reads need of it. They have the same answers over both.
func Narrow(root chain.Hash, proof []byte, read func(app.Reader)) ([]byte, error) {
	p, err := OpenProof(root, proof)
	if err != nil || len(proof) == 0 {
		return proof, err
	}
	p.reached = reach{}
	read(p)
	return p.appendNarrowed(nil, &proofReader{rest: proof}, p.view.root, p.reached.inOrder()), nil
}

// appendNarrowed follows the proof's bytes beside its tree, which has kept no hashes.
func (p *Partial) appendNarrowed(out []byte, r *proofReader, node ref, keys [][]byte) []byte {
	if len(keys) == 0 {
		hash, _ := r.hashSubtree(0)
		return append(append(out, tagPruned), hash[:]...)
	}
	start := r.rest
	switch r.next(); r.tag {
	case tagWithheld:
		return append(out, start[:len(start)-len(r.rest)]...)
	case tagEntry:
		return p.view.appendLeaf(out, node, p.reached[string(r.key)])
	}
	branch := p.view.branch(node)
	left, right := divide(branch.at, keys)
	out = p.appendNarrowed(appendBranch(out, branch.at), r, branch.child[0], left)
	return p.appendNarrowed(out, r, branch.child[1], right)
}
