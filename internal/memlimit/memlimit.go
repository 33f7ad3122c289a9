// Package memlimit bounds the memory of a process that runs a builder's code.
package memlimit

import "golang.org/x/sys/unix"

// Set bounds the heap and the stacks of this process, and of each that it starts, for good. Only Linux counts Go's heap.
func Set(bytes uint64) error {
	for _, resource := range []int{unix.RLIMIT_DATA, unix.RLIMIT_STACK} {
		var limit unix.Rlimit
		if err := unix.Getrlimit(resource, &limit); err != nil {
			return err
		}
		if err := unix.Setrlimit(resource, &unix.Rlimit{Cur: min(limit.Cur, bytes), Max: min(limit.Max, bytes)}); err != nil {
			return err
		}
	}
	return nil
}
