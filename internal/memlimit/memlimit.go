// Package memlimit bounds the memory of a process that runs a builder's code.
package memlimit

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// usualStack is Linux's default. A program that is linked with C gives each of its threads a stack of the soft limit,
// and those count as its data.
const usualStack = 8 << 20

// Set bounds the heap and the stacks of this process, and of each that it starts, for good. Only Linux counts Go's heap.
func Set(bytes uint64) error {
	return cmp.Or(lower(unix.RLIMIT_DATA, bytes, bytes), lower(unix.RLIMIT_STACK, min(usualStack, bytes), bytes))
}

func lower(resource int, soft, hard uint64) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(resource, &limit); err != nil {
		return err
	}
	return unix.Setrlimit(resource, &unix.Rlimit{Cur: min(limit.Cur, soft), Max: min(limit.Max, hard)})
}
