package supervisor

import (
	"os"
	"runtime"
	"strconv"
	"time"
)

// usualNodes is what a validator's machine is tuned for, since a node keeps the settings that it
// started with while ledgers come and go.
const usualNodes = 13

// Tuning returns the environment for a process that shares this machine with others like it, so
// many in all. Whatever the operator has set in the environment wins.
func Tuning(processes int) []string {
	if isCrowded(processes) {
		return environment(1)
	}
	return environment(threadsFor(processes))
}

// validatorTuning is Tuning for a validator's nodes. Their number is only a guess, so it never counts as a crowd.
func validatorTuning() []string { return environment(threadsFor(usualNodes)) }

// threadsFor caps a process's threads. That keeps an overloaded ledger off the other ledgers' cores, and
// bounds the idle threads that spin. Even on one core there are two, or a vote would wait for whatever job is running.
func threadsFor(processes int) int {
	if cores := runtime.GOMAXPROCS(0); processes <= cores {
		return max(min(cores, 4), 2)
	}
	return 2
}

func environment(threads int) []string {
	defaults := []string{
		"GOMAXPROCS=" + strconv.Itoa(threads),
		// Most of a node's heap is its state, which is not garbage, so doubling it would be waste. See keepHeadroom.
		"GOGC=15",
	}
	// Of two values for one variable, a process is given the later.
	return append(defaults, os.Environ()...)
}

// isCrowded reports whether processes are so many that each mostly waits for a core.
func isCrowded(processes int) bool { return processes > 8*runtime.GOMAXPROCS(0) }

// TimerSlack returns how late the timers of so many processes may fire, or 0 for the system's choice.
// While a Go process works, its runtime looks in on it every 20 µs. With no core to spare, each look
// displaces another process.
func TimerSlack(processes int) time.Duration {
	switch {
	case isCrowded(processes):
		return 2 * time.Millisecond
	case processes > runtime.GOMAXPROCS(0):
		return time.Millisecond
	default:
		return 0
	}
}
