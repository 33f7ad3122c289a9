// Package budget shares what a process has little of, such as memory, files and time, among
// callers whom it does not trust.
//
// Nothing is set aside for a caller, so one alone may use everything. Fairness begins when a budget
// is full: whoever holds most is refused, or is cut off in favour of one who holds less. Hosts are
// compared first and then the connections of one host, so more connections win a host nothing.
package budget

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"harbor/internal/sockopt"
)

const (
	// stalledAfter is how long a caller may keep the process waiting before it is the first to be cut off.
	stalledAfter = time.Second
	// leaveWithin is how long a taker waits for those who were cut off to give back what they hold.
	leaveWithin = 5 * time.Second
)

// A Budget is an amount that callers take from and give back to.
type Budget struct {
	limit int
	// sparesUnread is for a listener's places, which a connection holds before anything reads it.
	sparesUnread bool

	mu      sync.Mutex
	used    int
	callers map[*Caller]int
	hosts   map[netip.Addr]int
	// losers holds what callers who were cut off have yet to give back, and owed its sum. It is not part of used.
	losers map[*Caller]int
	owed   int
	// takers wait in order for amounts that losers still hold. promised, their sum, is part of used.
	takers   []*taker
	promised int
}

type taker struct {
	amount int
	// served is closed when the amount is really there.
	served chan struct{}
}

// New returns a budget of limit units.
func New(limit int) *Budget {
	return &Budget{limit: limit, callers: map[*Caller]int{}, hosts: map[netip.Addr]int{}, losers: map[*Caller]int{}}
}

// Take reports whether a caller got an amount. It may cut off others to make room, and then waits for
// them to leave, so it must not be called under a lock that they need.
func (b *Budget) Take(c *Caller, amount int) bool {
	for amount <= b.limit && !c.IsCut() {
		taken, waiting, loser := b.takeOrChoose(c, amount)
		switch {
		case loser != nil:
			loser.Cut()
		case waiting != nil:
			return b.await(c, waiting)
		default:
			return taken
		}
	}
	return false
}

// await holds a taker back until its amount is really there. Without that, callers who cut one
// another off faster than they leave would hold many times the limit.
func (b *Budget) await(c *Caller, t *taker) bool {
	select {
	case <-t.served:
		return true
	case <-c.gone:
	case <-time.After(leaveWithin):
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if place := slices.Index(b.takers, t); place >= 0 {
		b.takers, b.promised = slices.Delete(b.takers, place, place+1), b.promised-t.amount
	}
	b.give(c, t.amount)
	return false
}

// Give returns an amount that was taken.
func (b *Budget) Give(c *Caller, amount int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.give(c, amount)
}

// give serves each taker as soon as there is room for it and those before it. Under a flood there is
// never room for all at once.
func (b *Budget) give(c *Caller, amount int) {
	late := min(amount, b.losers[c])
	b.owe(c, -late)
	b.add(c, -min(amount-late, b.callers[c]))
	for len(b.takers) > 0 && b.used+b.owed-b.promised+b.takers[0].amount <= b.limit {
		close(b.takers[0].served)
		b.takers, b.promised = b.takers[1:], b.promised-b.takers[0].amount
	}
}

// Free returns the amount that nobody holds.
func (b *Budget) Free() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.limit-b.used-b.owed, 0)
}

// HeldBy returns the amount that a caller holds.
func (b *Budget) HeldBy(c *Caller) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.callers[c]
}

func (b *Budget) takeOrChoose(c *Caller, amount int) (taken bool, waiting *taker, loser *Caller) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used+amount <= b.limit {
		if b.add(c, amount); b.used+b.owed > b.limit {
			waiting = &taker{amount, make(chan struct{})}
			b.takers, b.promised = append(b.takers, waiting), b.promised+amount
		}
		return true, waiting, nil
	}
	loser = b.chooseLoser(c, amount)
	// One whose request lies unread is kept waiting by the process. A whole crowd can be, so a taker spares only one.
	if loser != nil && b.sparesUnread && loser.Idle() && sockopt.HasInput(loser.socket) {
		loser.ExcuseWait()
		loser = b.chooseLoser(c, amount)
	}
	if loser != nil {
		b.owe(loser, b.callers[loser])
		b.add(loser, -b.callers[loser])
	}
	return false, nil, loser
}

func (b *Budget) add(c *Caller, amount int) {
	b.used += amount
	addTo(b.callers, c, amount)
	addTo(b.hosts, c.host, amount)
}

func (b *Budget) owe(c *Caller, amount int) {
	b.owed += amount
	addTo(b.losers, c, amount)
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
	found := claim{hostHolds: b.hosts[c.host], holds: b.callers[c], waited: c.Waited(now)}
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

// idleHoldMost reports whether all idle callers together hold as much as a taker would, and as any busy
// caller does. Until they do, a pause between two calls is not held against one.
func (b *Budget) idleHoldMost(asked int) bool {
	idle, most := 0, asked
	for c, holds := range b.callers {
		if c.Idle() {
			idle += holds
		} else {
			most = max(most, holds)
		}
	}
	return idle >= most
}

// chooseLoser returns who must give way to a taker, or nil if that is the taker itself.
func (b *Budget) chooseLoser(asker *Caller, amount int) (loser *Caller) {
	now := time.Now()
	own, greatest := b.claimOn(asker, now), claim{}
	idleMatter := b.idleHoldMost(b.callers[asker] + amount)
	for c := range b.callers {
		other, idle := b.claimOn(c, now), c.Idle()
		if idle && !idleMatter {
			other.stalled = 0
		}
		holdsMore := other.hostHolds > own.hostHolds+amount || c.host == asker.host && other.holds > own.holds+amount
		// An idle caller yields to one of about its size at once, or a crowd that connects afresh each
		// second would shut out every newcomer.
		wastes := other.hostHolds >= own.hostHolds && (other.stalled == 1 || own.holds <= 4*other.holds && idle)
		if c != asker && (holdsMore || wastes) && (loser == nil || other.exceeds(greatest)) {
			loser, greatest = c, other
		}
	}
	return loser
}
