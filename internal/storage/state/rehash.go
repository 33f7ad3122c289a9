package state

import (
	"math"
	"runtime"
	"slices"
	"sync"
)

const (
	// rehashBatch is how many branches are fetched from memory together.
	rehashBatch = 32
	// A draft is hashed on several processors once its stale branches spread to this many subtrees.
	sharedSubtrees = 512
	maxRehashers   = 4
)

// rehash brings every hash of the draft up to date. The changed subtrees below the top of the trie
// have no node in common, so they are dealt out among the processors.
func (d *Draft) rehash() {
	clear(d.written[:])
	a := &d.tree.arena
	if !a.isStale(d.view.root) {
		return
	}
	top := rehasher{stale: append(a.queue[:0], d.view.root)}
	entered := top.list(&a.pages, sharedSubtrees)
	if subtrees := top.stale[entered:]; len(subtrees) > 0 {
		var others sync.WaitGroup
		shares := min(runtime.GOMAXPROCS(0), maxRehashers)
		for share := 1; share < shares; share++ {
			others.Go(func() { a.rehashers[share].hashEvery(&a.pages, subtrees[share:], shares) })
		}
		a.rehashers[0].hashEvery(&a.pages, subtrees, shares)
		others.Wait()
	}
	top.hash(&a.pages, top.stale[:entered])
	a.queue = top.stale
}

func (p *pages) isStale(node ref) bool { return node.isOwnBranch() && p.branch(node).stale }

// A rehasher is the room in which one goroutine hashes.
//
// In a large tree much of that is waiting for memory. So it goes level by level, where one node does
// not wait for another and the processor can fetch many at once.
type rehasher struct {
	// stale has each branch before those below it.
	stale      []ref
	prefetched byte
	// The padding keeps processors from writing to one line of the cache.
	_ [96]byte
}

// hashEvery hashes the first of some subtrees, and every stride-th after it.
func (r *rehasher) hashEvery(p *pages, subtrees []ref, stride int) {
	for group := range slices.Chunk(subtrees, stride*rehashBatch) {
		r.stale = r.stale[:0]
		for i := 0; i < len(group); i += stride {
			r.stale = append(r.stale, group[i])
		}
		r.list(p, math.MaxInt)
		r.hash(p, r.stale)
	}
}

// list adds the stale branches below those listed, until all have been entered or width have not. It
// returns how many it has entered.
func (r *rehasher) list(p *pages, width int) (entered int) {
	stale := r.stale
	for ; entered < len(stale) && len(stale)-entered < width; entered++ {
		for _, child := range p.branch(stale[entered]).child {
			if p.isStale(child) {
				stale = append(stale, child)
			}
		}
	}
	r.stale = stale
	return entered
}

// hash hashes some branches, from the last to the first.
func (r *rehasher) hash(p *pages, branches []ref) {
	slices.Reverse(branches)
	for batch := range slices.Chunk(branches, rehashBatch) {
		r.prefetch(p, batch)
		for _, node := range batch {
			p.rehash(node)
		}
	}
}

// prefetch reads one byte of all that hashing some branches will touch. Go has no instruction for
// this, and the sum only keeps the compiler from dropping the reads.
func (r *rehasher) prefetch(p *pages, branches []ref) {
	var sum byte
	for _, node := range branches {
		sum += p.branchHash(node)[0]
		for _, child := range p.branch(node).child {
			if child.isBranch() {
				sum += p.branchHash(child)[0]
			} else {
				sum += p.leaf(child)[0]
			}
		}
	}
	r.prefetched = sum
}
