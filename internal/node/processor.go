package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// processorTime is what this process has used, in the kernel too.
func processorTime() time.Duration {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
