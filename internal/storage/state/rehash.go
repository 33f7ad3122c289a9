package state

import (
	"slices"

	"harbor/chain"
	"harbor/internal/shorthash"
)

// visitWidth is the most branches that are visited together. The paths below so many fit the
// processor's own cache, and few batches near the leaves are too narrow to hide the waits.
const visitWidth = 128

// A rehasher puts new leaves into a trie and brings its hashes up to date. It goes down copying and
// comes back up hashing, with a batch of branches at a time. None of a batch waits for another, so
// the processor can fetch many at once and hash several side by side.
type rehasher struct {
	// visits is a stack: the changed children of a batch lie on top while they are visited.
	visits []visit
	// arrivals are the new leaves. Their keys are read at every level, so keys holds them side by side.
	arrivals []arrival
	keys     []byte
	// copies and sources list the branches that the last rehash made, and those that they replace.
	copies, sources []ref
	// The messages of one batch. They are made as they are needed, since many trees are tiny.
	branches, leaves []shorthash.Message
	threads          []*hasherThread
}

// An arrival is a new leaf on its way down. Its key is in the rehasher's keys from key on, after its length.
type arrival struct {
	leaf ref
	key  uint32
}

// A visit is one changed branch.
type visit struct {
	// node is a copy of source, or source itself if that was stale.
	node, source ref
	// first and end bound the arrivals below it.
	first, end uint32
	// branch is what node will hold.
	branch
}

// rehash returns the root of a trie without stale branches, in which each of some leaves has taken
// the place of the one with its key.
func (r *rehasher) rehash(a *arena, root ref, leaves []ref) ref {
	r.visits, r.copies, r.sources = r.visits[:0], r.copies[:0], r.sources[:0]
	r.arrivals, r.keys = r.arrivals[:0], r.keys[:0]
	for batch := range slices.Chunk(leaves, batchWidth) {
		a.prefetchLeaves(batch)
		for _, node := range batch {
			key := a.leaf(node).key()
			r.arrivals = append(r.arrivals, arrival{node, uint32(len(r.keys))})
			r.keys = append(append(r.keys, byte(len(key))), key...)
		}
	}
	root = r.enter(a, root, 0, uint32(len(leaves)))
	if threads := threadsFor(len(leaves)); threads > 1 {
		r.visitOnThreads(a, threads)
	} else {
		r.visitFrom(a, 0)
	}
	return root
}

// visitFrom makes the visits from some place of the stack to its top, and takes them off.
func (r *rehasher) visitFrom(a *arena, start int) {
	end := len(r.visits)
	for from := start; from < end; {
		// There are at most two batches, which had better be even.
		to := end
		if end-from > visitWidth {
			to = (from + end) / 2
		}
		r.descend(a, from, to)
		r.visitFrom(a, end)
		r.hash(&a.pages, r.visits[from:to])
		from = to
	}
	r.visits = r.visits[:start]
}

// enter returns what takes the place of a node that has arrivals[first:end] at or below it, and lists
// it for a visit if it is a changed branch.
func (r *rehasher) enter(a *arena, node ref, first, end uint32) ref {
	source := node &^ staleFlag
	switch {
	case node.isStale():
		node = source
	case first == end:
		return node
	case node.isBranch():
		node = a.placeBranch()
		r.copies, r.sources = append(r.copies, node), append(r.sources, source)
	default:
		return r.arrivals[first].leaf
	}
	r.visits = append(r.visits, visit{})
	v := &r.visits[len(r.visits)-1]
	v.node, v.source, v.first, v.end = node, source, first, end
	return node
}

// descend makes some visits: it parts the arrivals of each between its children, and enters those.
func (r *rehasher) descend(a *arena, from, to int) {
	batch := r.visits[from:to]
	var sum ref
	for i := range batch {
		source := a.branch(batch[i].source)
		sum += source.child[0] + ref(source.at)
	}
	keep(sum)
	for i := from; i < to; i++ {
		v := &r.visits[i]
		source, first, end := a.branch(v.source), v.first, v.end
		at := source.at
		side, parted := r.part(r.arrivals[first:end], at)
		near := r.enter(a, *source.slot(side), first, first+parted)
		far := r.enter(a, *source.slot(1 - side), first+parted, end)
		r.visits[i].set(at, side, near, far)
		r.visits[i].born = a.now
	}
}

// part moves to the front the arrivals whose keys are on the first one's side of a position, and counts
// them. Most branches have one arrival, and this way they all take the same steps.
func (r *rehasher) part(arrivals []arrival, at position) (side uint, parted uint32) {
	if len(arrivals) == 0 {
		return 0, 0
	}
	side, parted = at.side(r.key(arrivals[0])), 1
	for i := 1; i < len(arrivals); i++ {
		next := arrivals[i]
		arrivals[i], arrivals[parted] = arrivals[parted], next
		parted += uint32(1 ^ side ^ at.side(r.key(next)))
	}
	return side, parted
}

func (r *rehasher) key(of arrival) []byte { return r.keys[of.key+1:][:r.keys[of.key]] }

// children lists the children of one kind of a batch of branches.
type children struct {
	nodes [2 * visitWidth]ref
	// places holds twice the number of each one's parent in the batch, plus its side.
	places [2 * visitWidth]uint8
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
		branch := &batch[i].branch
		r.input(i).setPosition(branch.at)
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
	// Stores that miss the cache hold up all later ones, so they overlap only in a loop of their own.
	for i := range batch {
		*p.branch(batch[i].node), *p.branchHash(batch[i].node) = batch[i].branch, r.branches[i].Digest
	}
}

// hashLeaves puts the hashes of the first so many leaves into their parents' messages.
func (r *rehasher) hashLeaves(p *pages, leaves *children, total int) {
	short := 0
	for i, node := range leaves.nodes[:total] {
		l := p.leaf(node)
		if l.isStub() {
			*r.childHash(leaves.places[i]) = l.stubHash()
			continue
		}
		kind, key, content := p.hashedParts(l)
		size := entryInputHead + len(key) + len(content)
		if size > shorthash.MaxBytes {
			*r.childHash(leaves.places[i]) = hashEntry(kind, key, content)
			continue
		}
		appendEntryInput(r.leaves[short].Reset(size)[:0], kind, key, content)
		leaves.places[short] = leaves.places[i]
		short++
	}
	shorthash.SumAll(r.leaves[:short])
	for i, place := range leaves.places[:short] {
		*r.childHash(place) = r.leaves[i].Digest
	}
}

func (r *rehasher) input(branch int) *branchInput { return (*branchInput)(r.branches[branch].Bytes()) }

func (r *rehasher) childHash(place uint8) *chain.Hash {
	return r.input(int(place / 2)).child(int(place % 2))
}
