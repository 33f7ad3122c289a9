package supervisor

import (
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// A node with little state would collect every other second, and scan every link's stack each time.
// So a heap may triple between collections until that is smallHeadroom, and grow by half until that is
// largeHeadroom. Above that it is nearly all state, which is no garbage and takes no time to scan.
const (
	smallHeadroom = 10 << 20
	largeHeadroom = 40 << 20
)

// keepHeadroom adjusts this process's collector after each collection, never below its first setting.
var keepHeadroom = sync.OnceFunc(func() {
	if least := int(readMetric("/gc/gogc:percent")); least > 0 {
		adjustCollector(least)
	}
})

func adjustCollector(least int) {
	// A ledger's nodes allocate alike. Without a little chance they would all collect during the same block, and no quorum would be free.
	percent := gcPercent(least, readMetric("/gc/heap/live:bytes"))
	debug.SetGCPercent(max(least, percent*(70+rand.N(61))/100))
	// Nothing refers to this object, so the next collection ends it.
	runtime.AddCleanup(new(*int), adjustCollector, least)
}

func gcPercent(least int, liveBytes uint64) int {
	upTo := func(percent, headroom uint64) int { return int(min(percent, 100*headroom/max(liveBytes, 1))) }
	return max(least, upTo(200, smallHeadroom), upTo(50, largeHeadroom))
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
