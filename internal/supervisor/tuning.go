package supervisor

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"time"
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
	if isCrowded(processes) {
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

// isCrowded reports whether processes are so many that each mostly waits for a core.
func isCrowded(processes int) bool { return processes > 8*runtime.GOMAXPROCS(0) }

// TimerSlack returns how late the timers of so many processes may fire, or 0 for the system's choice.
// While a Go process works, its runtime looks in on it every 20 µs. With no core to spare, each look
// displaces another process.
func TimerSlack(processes int) time.Duration {
	if isCrowded(processes) {
		return 2 * time.Millisecond
	}
	return 0
}

// A node with little state would collect every other second, and scan every link's stack each time.
// So a small heap may grow by headroomBytes between collections, or triple if that is less.
const (
	headroomBytes = 10 << 20
	mostGCPercent = 200
)

// keepHeadroom adjusts this process's collector after each collection, never below its first setting.
func keepHeadroom() {
	if least := int(readMetric("/gc/gogc:percent")); least > 0 {
		adjustCollector(least)
	}
}

func adjustCollector(least int) {
	debug.SetGCPercent(gcPercent(least, readMetric("/gc/heap/live:bytes")))
	// Nothing refers to this object, so the next collection ends it.
	runtime.AddCleanup(new(*int), adjustCollector, least)
}

func gcPercent(least int, liveBytes uint64) int {
	return max(least, int(min(100*headroomBytes/max(liveBytes, 1), mostGCPercent)))
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
