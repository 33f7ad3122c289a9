package state

import (
	"runtime"
	"slices"
	"sync/atomic"

	"harbor/internal/storage/aside"
)

const (
	// leavesPerThread is the least work for which another thread is worth waking.
	leavesPerThread = 1024
	// One thread goes down until a level has widestTop visits. All threads then take visitsPerJob of those at a time.
	widestTop, visitsPerJob = 256, 4
)

func threadsFor(leaves int) int {
	if leaves < 2*leavesPerThread {
		return 1
	}
	return min(leaves/leavesPerThread, runtime.GOMAXPROCS(0))
}

// A hasherThread visits subtrees. Its arena shares the tree's pages, and has only the places that it has borrowed.
type hasherThread struct {
	rehasher
	arena arena
}

// visitOnThreads is visitFrom(a, 0). Subtrees share no node and no arrival, so the root is the same on any number of threads.
func (r *rehasher) visitOnThreads(a *arena, threads int) {
	levels := []int{0}
	start, end := 0, len(r.visits)
	for ; start < end && end-start < widestTop; start, end = end, len(r.visits) {
		r.descend(a, start, end)
		levels = append(levels, end)
	}
	r.visitSubtrees(a, r.visits[start:end], threads)
	for level := len(levels) - 1; level > 0; level-- {
		for batch := range slices.Chunk(r.visits[levels[level-1]:levels[level]], visitWidth) {
			r.hash(&a.pages, batch)
		}
	}
	r.visits = r.visits[:0]
}

func (r *rehasher) visitSubtrees(a *arena, roots []visit, threads int) {
	for len(r.threads) < threads {
		r.threads = append(r.threads, new(hasherThread))
	}
	shared := &lender{from: a}
	for _, t := range r.threads[:threads] {
		t.arrivals, t.keys, t.copies, t.sources = r.arrivals, r.keys, t.copies[:0], t.sources[:0]
		t.arena.borrowFrom(shared)
	}
	var taken atomic.Int64
	aside.OnThreads(threads, func(number int) {
		t := r.threads[number]
		for to := int(taken.Add(visitsPerJob)); to-visitsPerJob < len(roots); to = int(taken.Add(visitsPerJob)) {
			t.visits = append(t.visits[:0], roots[to-visitsPerJob:min(to, len(roots))]...)
			t.visitFrom(&t.arena, 0)
		}
	})
	for _, t := range r.threads[:threads] {
		r.copies, r.sources = append(r.copies, t.copies...), append(r.sources, t.sources...)
		t.arena.giveBack()
	}
}
