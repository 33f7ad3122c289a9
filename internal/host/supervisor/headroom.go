package supervisor

import (
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"harbor/chain"
	"harbor/internal/memlimit"
)

// A node with little state would collect every other second, and scan every link's stack each time.
// So a heap may triple between collections until that is smallHeadroom, and grow by half until that is
// largeHeadroom. Above that it is nearly all state, which is no garbage and takes no time to scan.
const (
	smallHeadroom = 10 << 20
	largeHeadroom = 40 << 20
)

// A collection costs about the same however much it frees. So a busy process also gets room for the garbage of busySeconds,
// beyond the calmGarbage a second that 2,000 payments stay under. Callers and peers can make garbage for free, so only
// garbagePerTx counts for each transaction that blocks save. See journal/memory-follows-the-load.md.
const (
	busySeconds  = 4
	calmGarbage  = 16 << 20
	garbagePerTx = 8 << 10
	mostBusy     = 2 << 30
)

// keepHeadroom adjusts this process's collector after each collection, never below its first setting.
// It returns the meter to which a node shows its blocks.
var keepHeadroom = sync.OnceValue(func() *txMeter {
	saved := new(txMeter)
	if least := int(readMetric("/gc/gogc:percent")); least > 0 {
		(&collector{least: least, saved: saved, last: readUse()}).adjust()
	}
	return saved
})

// A txMeter goes by the blocks' own times, so a calm ledger stays small while it catches up.
type txMeter struct {
	perSecond atomic.Uint64
	// txs counts those of the blocks after since.
	since chain.Time
	txs   uint64
}

func (m *txMeter) count(header *chain.Header) {
	m.txs += uint64(header.TxCount)
	if span := header.Time.Since(m.since); span >= chain.Second/2 {
		m.perSecond.Store(m.txs * uint64(chain.Second) / uint64(span))
		m.since, m.txs = header.Time, 0
	}
}

type collector struct {
	least int
	saved *txMeter
	last  use
	// busy is the headroom that the load has earned.
	busy uint64
}

// A use is what this process has used by some time.
type use struct {
	at        time.Time
	processor time.Duration
	garbage   uint64
}

func readUse() use {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Without it, a process counts as idle.
	live := readMetric("/gc/heap/live:bytes")
	return use{time.Now(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), readMetric("/gc/heap/allocs:bytes") - live}
}

func (c *collector) adjust() {
	// A block's garbage comes in a burst, so a rate needs a second.
	if now := readUse(); now.at.Sub(c.last.at) >= time.Second {
		c.busy, c.last = busyHeadroom(c.last, now, c.saved.perSecond.Load(), runtime.NumCPU(), memlimit.Spare), now
	}
	// A ledger's nodes allocate alike. Without a little chance they would all collect during the same block, and no quorum would be free.
	percent := gcPercent(c.least, readMetric("/gc/heap/live:bytes"), c.busy)
	debug.SetGCPercent(max(c.least, percent*(70+rand.N(61))/100))
	// Nothing refers to this object, so the next collection ends it.
	runtime.AddCleanup(new(*int), (*collector).adjust, c)
}

// busyHeadroom shares half of the spare memory as the cores are shared, so any number of processes can ask at once.
func busyHeadroom(from, to use, txsPerSecond uint64, cores int, spare func() uint64) uint64 {
	span := to.at.Sub(from.at).Seconds()
	garbage := (float64(to.garbage) - float64(from.garbage)) / span
	wanted := (min(garbage, float64(txsPerSecond)*garbagePerTx) - calmGarbage) * busySeconds
	if wanted <= 0 {
		return 0
	}
	share := min((to.processor-from.processor).Seconds()/span/float64(cores), 1)
	return uint64(min(wanted, mostBusy, share*float64(spare())/2))
}

func gcPercent(least int, liveBytes, busy uint64) int {
	upTo := func(percent, headroom uint64) int { return int(min(percent, 100*headroom/max(liveBytes, 1))) }
	// The percentage outlasts this size of the heap, so it has a bound too.
	return max(least, upTo(200, smallHeadroom), upTo(50, largeHeadroom), upTo(400, busy))
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
