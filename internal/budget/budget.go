// Package budget shares what a process has little of, such as memory, files and workers, among
// callers whom it does not trust.
//
// Nothing is set aside for a caller, so one alone may use everything. Fairness begins when a budget
// is full: whoever holds most is refused, or is cut off in favour of one who holds less. Hosts are
// compared first and then the connections of one host, so more connections win a host nothing.
package budget

import (
	"cmp"
	"net/netip"
	"sync"
	"time"
)

// stalledAfter is how long a caller may keep the process waiting before it is the first to be cut off.
const stalledAfter = time.Second

// A Budget is an amount that callers take from and give back to. Nobody ever waits for it.
type Budget struct {
	limit int

	mu      sync.Mutex
	used    int
	callers map[*Caller]int
	hosts   map[netip.Addr]int
}

// New returns a budget of limit units.
func New(limit int) *Budget {
	return &Budget{limit: limit, callers: map[*Caller]int{}, hosts: map[netip.Addr]int{}}
}

// Take reports whether a caller got an amount. It may cut off others to make room.
func (b *Budget) Take(c *Caller, amount int) bool {
	for amount <= b.limit && !c.wasCut.Load() {
		taken, loser := b.takeOrChoose(c, amount)
		if loser == nil {
			return taken
		}
		loser.Cut()
	}
	return false
}

// Give returns an amount that was taken.
func (b *Budget) Give(c *Caller, amount int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	// What a loser held has been written off already.
	b.add(c, -min(amount, b.callers[c]))
}

// Free returns the amount that nobody holds.
func (b *Budget) Free() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.limit - b.used
}

func (b *Budget) takeOrChoose(c *Caller, amount int) (taken bool, loser *Caller) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used+amount <= b.limit {
		b.add(c, amount)
		return true, nil
	}
	if loser = b.chooseLoser(c, amount); loser != nil {
		loser.wasCut.Store(true)
		b.add(loser, -b.callers[loser])
	}
	return false, loser
}

func (b *Budget) add(c *Caller, amount int) {
	b.used += amount
	addTo(b.callers, c, amount)
	addTo(b.hosts, c.host, amount)
}

func addTo[Key comparable](counts map[Key]int, key Key, amount int) {
	if counts[key] += amount; counts[key] == 0 {
		delete(counts, key)
	}
}

// A claim is what speaks for cutting a caller off, the weightiest first.
type claim struct {
	hostHolds int
	// stalled is 1 or 0.
	stalled int
	holds   int
	waited  time.Duration
}

func (b *Budget) claimOn(c *Caller, now time.Time) claim {
	found := claim{hostHolds: b.hosts[c.host], holds: b.callers[c], waited: c.waited(now)}
	if found.waited >= stalledAfter {
		found.stalled = 1
	}
	// A quarter is not held against the process's own machine, so that no crowd shuts out the relay.
	if c.host.IsLoopback() {
		found.hostHolds -= max(b.limit/4, 1)
	}
	return found
}

func (c claim) exceeds(other claim) bool {
	return cmp.Or(c.hostHolds-other.hostHolds, c.stalled-other.stalled, c.holds-other.holds, cmp.Compare(c.waited, other.waited)) > 0
}

// chooseLoser returns who must give way to a taker, or nil if that is the taker itself.
func (b *Budget) chooseLoser(taker *Caller, amount int) (loser *Caller) {
	now := time.Now()
	own, greatest := b.claimOn(taker, now), claim{}
	// Otherwise a crowd that connects afresh each second would shut out every newcomer.
	modest := own.holds <= b.limit/64
	for c := range b.callers {
		other := b.claimOn(c, now)
		holdsMore := other.hostHolds > own.hostHolds+amount || c.host == taker.host && other.holds > own.holds+amount
		wastes := other.hostHolds >= own.hostHolds && (other.stalled == 1 || modest && c.Idle())
		if c != taker && (holdsMore || wastes) && (loser == nil || other.exceeds(greatest)) {
			loser, greatest = c, other
		}
	}
	return loser
}
