package largestate

import "harbor/internal/storage/state"

// A busy ledger's cache may grow by bytesPerRate for each transaction a second above calmRate. At 100,000 that is all of a hundred
// million balances. See journal/memory-follows-the-load.md.
const (
	calmRate     = 5_000
	bytesPerRate = 128 << 10
	// leastReserve is left free on any machine, and on a larger one a third of the most that was ever spare.
	leastReserve = 1 << 30
)

// A Cache sizes the memory of one state in pages, by the load and by what the machine has spare. The zero value is ready.
type Cache struct {
	// held is the most that the state has had. That memory is not given back, so a lower limit would gain nothing.
	held      int
	mostSpare int
}

// Fit returns the limits for a state that uses so many bytes of a limit now. It is asked about once a second.
func (c *Cache) Fit(f Folder, txsPerSecond, usedBytes, limitBytes int) state.Limits {
	c.held = max(c.held, min(usedBytes, limitBytes))
	size := max(f.Limits.CacheBytes, c.held)
	if wanted := f.Limits.CacheBytes + (txsPerSecond-calmRate)*bytesPerRate; wanted > size && f.Spare != nil {
		spare := int(f.Spare())
		c.mostSpare = max(c.mostSpare, spare)
		// Other ledgers are asking too, so each takes only a part of what is left before it looks again.
		room := (spare - max(leastReserve, c.mostSpare/3)) / 4
		size = max(size, min(wanted, c.held+room, state.MostCacheBytes))
	}
	return state.Limits{CacheBytes: size, DeltaBytes: f.Limits.DeltaBytes + (size-f.Limits.CacheBytes)/8}
}
