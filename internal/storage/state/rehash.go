package state

import (
	"slices"

	"harbor/chain"
	"harbor/internal/storage/shorthash"
)

// A rehasher puts new leaves into a trie and brings its hashes up to date. It goes down one level at a
// time, copying, and comes back up hashing. Within a level no branch waits for another, so the
// processor can fetch many at once and hash several side by side.
type rehasher struct {
	// visits lists the changed branches level by level, and starts where each level does.
	visits []visit
	starts []int
	// The messages of one batch. They are made as they are needed, since many trees are tiny.
	branches, leaves []shorthash.Message
}

// A visit is one changed branch.
type visit struct {
	// node is a copy of source, or source itself if that was stale.
	node, source ref
	// first and end bound the new leaves below it.
	first, end uint32
	// branch is what node holds, which spares the way up a wait for memory.
	branch
}

// rehash returns the root of a trie without stale branches, in which each of some leaves has taken
// the place of the one with its key. It reorders leaves.
func (r *rehasher) rehash(a *arena, root ref, leaves []ref) ref {
	r.visits, r.starts = r.visits[:0], r.starts[:0]
	root = r.enter(a, root, leaves, 0, uint32(len(leaves)))
	for start := 0; start < len(r.visits); {
		end := len(r.visits)
		for r.starts = append(r.starts, start); start < end; start = min(start+batchWidth, end) {
			r.descend(a, leaves, start, min(start+batchWidth, end))
		}
	}
	end := len(r.visits)
	for _, start := range slices.Backward(r.starts) {
		for batch := range slices.Chunk(r.visits[start:end], batchWidth) {
			r.hash(&a.pages, batch)
		}
		end = start
	}
	return root
}

// enter returns what takes the place of a node that has leaves[first:end] at or below it, and lists
// it for a visit if it is a changed branch.
func (r *rehasher) enter(a *arena, node ref, leaves []ref, first, end uint32) ref {
	source := node &^ staleFlag
	switch {
	case node.isStale():
		node = source
	case first == end:
		return node
	case node.isBranch():
		node = a.placeBranch()
	default:
		return leaves[first]
	}
	r.visits = append(r.visits, visit{})
	v := &r.visits[len(r.visits)-1]
	v.node, v.source, v.first, v.end = node, source, first, end
	return node
}

// descend makes some visits: it parts the leaves of each between its children, and stores its branch.
func (r *rehasher) descend(a *arena, leaves []ref, from, to int) {
	batch := r.visits[from:to]
	var sum ref
	for i := range batch {
		source := a.branch(batch[i].source)
		sum += source.child[0] + ref(source.at)
	}
	keep(sum)
	for i := from; i < to; i++ {
		v := &r.visits[i]
		node, source, first, end := v.node, a.branch(v.source), v.first, v.end
		at := source.at
		side, parted := a.part(leaves[first:end], at)
		near := r.enter(a, *source.slot(side), leaves, first, first+parted)
		far := r.enter(a, *source.slot(1 - side), leaves, first+parted, end)
		r.visits[i].set(at, side, near, far)
		a.branch(node).set(at, side, near, far)
	}
}

// part moves to the front the leaves whose keys are on the first one's side of a position, and counts
// them. Most branches have one new leaf below them, and this way they all take the same steps.
func (p *pages) part(leaves []ref, at position) (side uint, parted uint32) {
	if len(leaves) == 0 {
		return 0, 0
	}
	side, parted = at.side(p.leaf(leaves[0]).key()), 1
	for i := 1; i < len(leaves); i++ {
		node := leaves[i]
		leaves[i], leaves[parted] = leaves[parted], node
		parted += uint32(1 ^ side ^ at.side(p.leaf(node).key()))
	}
	return side, parted
}

// children lists the children of one kind of a batch of branches.
type children struct {
	nodes [2 * batchWidth]ref
	// places holds twice the number of each one's parent in the batch, plus its side.
	places [2 * batchWidth]uint8
}

// hash hashes some branches whose children are up to date.
func (r *rehasher) hash(p *pages, batch []visit) {
	for len(r.branches) < len(batch) {
		r.branches, r.leaves = append(r.branches, shorthash.Message{}), append(r.leaves, shorthash.Message{}, shorthash.Message{})
		r.branches[len(r.branches)-1].Reset(len(branchInput{}))
	}
	var branches, leaves children
	branchCount, leafCount := 0, 0
	for i := range batch {
		node, branch := batch[i].node, &batch[i].branch
		r.input(i).setPosition(branch.at)
		r.branches[i].Digest = p.branchHash(node)
		for side, child := range &branch.child {
			place := uint8(2*i + side)
			branches.nodes[branchCount], branches.places[branchCount] = child, place
			leaves.nodes[leafCount], leaves.places[leafCount] = child, place
			branchCount, leafCount = branchCount+count(child.isBranch()), leafCount+count(!child.isBranch())
		}
	}
	p.prefetchHashes(branches.nodes[:branchCount])
	p.prefetchLeaves(leaves.nodes[:leafCount])
	for i, node := range branches.nodes[:branchCount] {
		*r.childHash(branches.places[i]) = *p.branchHash(node)
	}
	r.hashLeaves(p, &leaves, leafCount)
	shorthash.SumAll(r.branches[:len(batch)])
}

// hashLeaves puts the hashes of the first so many leaves into their parents' messages.
func (r *rehasher) hashLeaves(p *pages, leaves *children, total int) {
	short := 0
	for i, node := range leaves.nodes[:total] {
		kind, key, content := p.hashedParts(p.leaf(node))
		size := entryInputHead + len(key) + len(content)
		if size > shorthash.MaxBytes {
			*r.childHash(leaves.places[i]) = hashEntry(kind, key, content)
			continue
		}
		appendEntryInput(r.leaves[short].Reset(size)[:0], kind, key, content)
		r.leaves[short].Digest = r.childHash(leaves.places[i])
		short++
	}
	shorthash.SumAll(r.leaves[:short])
}

func (r *rehasher) input(branch int) *branchInput { return (*branchInput)(r.branches[branch].Bytes()) }

func (r *rehasher) childHash(place uint8) *chain.Hash {
	return r.input(int(place / 2)).child(int(place % 2))
}
