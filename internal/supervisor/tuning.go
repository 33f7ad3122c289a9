package supervisor

import (
	"os"
	"runtime"
	"strconv"
)

// Tuning returns the environment for a process that shares this machine with others like it, so
// many in all. This is the one place that tunes the Go runtime, and whatever the operator has set
// in the environment wins.
func Tuning(processes int) []string {
	// A cap keeps an overloaded ledger off the other ledgers' cores. It also bounds the threads
	// that each process starts, and the idle ones that spin.
	cores := runtime.GOMAXPROCS(0)
	threads := min(cores, 4)
	if processes > cores {
		threads = min(cores, 2)
	}
	if processes > 8*cores {
		threads = 1
	}
	defaults := []string{
		"GOMAXPROCS=" + strconv.Itoa(threads),
		// Most of a node's heap is its state, which is not garbage, so doubling it would be waste.
		"GOGC=50",
	}
	// Of two values for one variable, a process is given the later.
	return append(defaults, os.Environ()...)
}

// ballastBytes makes a small heap look larger to the collector. A node with little state would
// otherwise collect every other second, and scan every link's stack each time.
const ballastBytes = 24 << 20

// newBallast returns memory to keep alive. It is never touched, so the system does not back it.
func newBallast() []byte { return make([]byte, ballastBytes) }
