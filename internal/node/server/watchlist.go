package server

import (
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/engine/mempool"
)

// A claim is how a call came to await an id. Each includes the one before.
type claim uint8

const (
	claimNamed claim = iota + 1
	claimHandedIn
	// claimPooled means that the call put the transaction in the pool.
	claimPooled
)

// A watch is the calls that await one id. Nearly always there is one, which then needs no map.
type watch struct {
	id chain.TxID
	// first is nil if its wait has ended before the others'.
	first  *watcher
	claim  claim
	others map[*watcher]claim
}

func (w *watch) Key() *chain.TxID { return &w.id }

// Gone reports whether all its waits have ended.
func (w *watch) Gone() bool { return w.first == nil && len(w.others) == 0 }

func (w *watch) claimOf(by *watcher) claim {
	if w.first == by {
		return w.claim
	}
	return w.others[by]
}

// end removes the watchers for which ends is true.
func (w *watch) end(ends func(*watcher, claim) bool) {
	if w.first != nil && ends(w.first, w.claim) {
		w.first, w.claim = nil, 0
	}
	if w.others != nil {
		maps.DeleteFunc(w.others, ends)
	}
}

// A watchlist is the one index of awaited ids. A watcher has no list of its own, so the claims of one that is
// dropped stay until there are enough of those to be worth a pass over all.
type watchlist struct {
	byID mempool.Table[*watch]
	all  []*watch
	// live counts the claims of watchers that still wait, and dead the others.
	live, dead int
}

// prefetch reads together what add and tell will read for up to mempool.AtOnce ids.
func (l *watchlist) prefetch(count int, id func(int) *chain.TxID) { l.byID.Prefetch(count, id) }

func (l *watchlist) add(id chain.TxID, by *watcher, made claim) {
	w := l.byID.Get(&id)
	if w == nil {
		w = &watch{id: id}
		l.byID.Add(w)
		l.all = append(l.all, w)
	}
	earlier := w.claimOf(by)
	switch {
	case earlier >= made:
		return
	case w.first == by || w.first == nil && earlier == 0:
		w.first, w.claim = by, made
	case w.others == nil:
		w.others = map[*watcher]claim{by: made}
	default:
		w.others[by] = made
	}
	if earlier == 0 {
		l.live++
		by.awaited++
	}
	if made == claimPooled {
		by.pooled++
	}
}

// tell ends the waits for an id. One that was only named may still be saved through another node,
// so a drop does not end the wait for it.
func (l *watchlist) tell(o outcome) {
	w := l.byID.Get(&o.id)
	if w == nil {
		return
	}
	w.end(func(by *watcher, made claim) bool {
		switch {
		case by.isDropped:
			l.dead--
		case o.status == statusDropped && made == claimNamed:
			return false
		default:
			l.live--
			o.wasPooled = made == claimPooled
			if len(by.news) == cap(by.news) {
				// A large slice would grow by only a quarter.
				by.news = slices.Grow(by.news, len(by.news))
			}
			by.awaited, by.news = by.awaited-1, append(by.news, o)
			if len(by.news) == 1 {
				by.wake.Ring()
			}
		}
		return true
	})
}

func (l *watchlist) drop(by *watcher) {
	l.live, l.dead = l.live-by.awaited, l.dead+by.awaited
	by.awaited, by.isDropped = 0, true
	if l.dead > l.live/4 {
		l.compact()
	}
	if l.live == 0 {
		*l = watchlist{}
	}
}

// tidy bounds the watches that have ended, which only a block would otherwise clear out.
func (l *watchlist) tidy() {
	if len(l.all) > 2*(l.live+l.dead)+mempool.AtOnce {
		l.compact()
	}
}

func (l *watchlist) compact() {
	wasLong := len(l.all) >= cap(l.all)/8
	l.all = slices.DeleteFunc(l.all, func(w *watch) bool {
		w.end(func(by *watcher, _ claim) bool { return by.isDropped })
		return w.Gone()
	})
	if !wasLong {
		l.all = slices.Clone(l.all)
	}
	l.byID.Refill(l.all)
	l.dead = 0
}

// unsettled follows each block. It returns the ids that are outlived, or that the pool should hold.
func (l *watchlist) unsettled(now chain.Time) (ids []chain.TxID) {
	l.compact()
	for _, w := range l.all {
		isDue := w.claim > claimNamed || w.id.Expiry() < now
		for _, made := range w.others {
			isDue = isDue || made > claimNamed
		}
		if isDue {
			ids = append(ids, w.id)
		}
	}
	return ids
}
