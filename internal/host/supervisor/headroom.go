package supervisor

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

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
