// Package gather does together what many callers ask for at about the same time. A signature costs a tenth as much in a large
// batch as alone, and so do the hold on the engine and a write to a file.
package gather

import (
	"sync"
	"time"
)

// A group waits lingerEach for each further caller that the last one had, and longestLinger at most. So a lone caller never
// waits, a few wait about as long as their turns would take, and above 4,000 calls a second the groups grow by themselves.
const lingerEach, longestLinger = 250 * time.Microsecond, 5 * time.Millisecond

// A Gatherer forms groups of items. Any number of full groups may run at once, but only one that is not full.
type Gatherer[Item any] struct {
	full int
	run  func(items []Item, yield func())
	// partial is held for the one group that may run without being full.
	partial chan struct{}

	mutex sync.Mutex
	open  *group[Item]
	// notBefore is when the next group may run without being full.
	notBefore time.Time
}

type group[Item any] struct {
	items        []Item
	size         int
	filled, done chan struct{}
	hasRun       bool
}

// New returns a gatherer whose groups are full at a size. run is called for each, on one of its callers' goroutines.
// It may call yield to let the next group begin.
func New[Item any](full int, run func(items []Item, yield func())) *Gatherer[Item] {
	return &Gatherer[Item]{full: full, run: run, partial: make(chan struct{}, 1)}
}

// Do returns once a group that holds an item has run.
func (g *Gatherer[Item]) Do(item Item, size int) {
	own, isFirst := g.join(item, size)
	if !isFirst {
		<-own.done
		if !own.hasRun {
			panic("the goroutine that ran this caller's group has panicked")
		}
		return
	}
	defer close(own.done)
	yield := g.awaitTurn(own)
	defer yield()
	g.run(g.seal(own), yield)
	own.hasRun = true
}

func (g *Gatherer[Item]) join(item Item, size int) (_ *group[Item], isFirst bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isFirst = g.open == nil
	if isFirst {
		g.open = &group[Item]{filled: make(chan struct{}), done: make(chan struct{})}
	}
	own := g.open
	own.items, own.size = append(own.items, item), own.size+size
	if own.size >= g.full {
		close(own.filled)
		g.open = nil
	}
	return own, isFirst
}

func (g *Gatherer[Item]) awaitTurn(own *group[Item]) (yield func()) {
	select {
	case <-own.filled:
		return func() {}
	case g.partial <- struct{}{}:
	}
	yield = sync.OnceFunc(func() { <-g.partial })
	if linger := g.linger(); linger > 0 {
		select {
		case <-own.filled:
		case <-time.After(linger):
		}
	}
	select {
	case <-own.filled:
		yield()
	default:
	}
	return yield
}

func (g *Gatherer[Item]) linger() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Until(g.notBefore)
}

func (g *Gatherer[Item]) seal(own *group[Item]) []Item {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.open == own {
		g.open = nil
	}
	g.notBefore = time.Now().Add(min(time.Duration(len(own.items)-1)*lingerEach, longestLinger))
	return own.items
}
