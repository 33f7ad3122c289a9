package aside

import (
	"runtime"
	"sync"
)

// InShares divides some jobs evenly among as many threads as they are worth, and waits for all.
func InShares(jobs, leastPerThread int, do func(first, end int)) {
	if jobs < 2*leastPerThread {
		do(0, jobs)
		return
	}
	threads := min(jobs/leastPerThread, runtime.GOMAXPROCS(0))
	OnThreads(threads, func(number int) { do(number*jobs/threads, (number+1)*jobs/threads) })
}

// OnThreads runs work on so many goroutines, of which the caller's is the first, and waits for all.
func OnThreads(threads int, work func(number int)) {
	var others sync.WaitGroup
	for number := 1; number < threads; number++ {
		others.Go(func() { work(number) })
	}
	work(0)
	others.Wait()
}
