// Package aside moves pure computing off the goroutine that runs blocks. What comes of a job must not depend on when it runs.
package aside

import "sync"

// leastTxs is the fewest transactions whose job takes longer than waking a thread does.
const leastTxs = 512

// A Lane does one job at a time beside its owner. The zero value is idle.
type Lane struct{ running sync.WaitGroup }

// Start begins a job for so many transactions, once the last has ended. A small one is done at once.
func (l *Lane) Start(txs int, job func()) {
	l.Wait()
	if txs < leastTxs {
		job()
	} else {
		l.running.Go(job)
	}
}

// Wait returns when the owner may again touch what the jobs do.
func (l *Lane) Wait() { l.running.Wait() }
