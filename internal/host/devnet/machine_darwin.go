package devnet

import (
	"errors"

	"golang.org/x/sys/unix"
)

// spareResources counts all memory as spare, since macOS compresses what others do not use. Its
// limit is on processes, which is given here as the threads that so many would have.
func spareResources() (resources, error) {
	memory, err := unix.SysctlUint64("hw.memsize")
	var processes unix.Rlimit
	err = errors.Join(err, unix.Getrlimit(unix.RLIMIT_NPROC, &processes))
	return resources{memoryBytes: memory, threads: min(processes.Cur, 1<<32) * processThreads}, err
}

// outboundPorts returns the range that macOS chooses ports from, which lies above every block.
var outboundPorts = func() (low, high int) { return 49152, 65535 }
