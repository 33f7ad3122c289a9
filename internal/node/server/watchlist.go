package server

import (
	"maps"

	"harbor/chain"
)

// A claim is how a call came to await an id. Each includes the one before.
type claim uint8

const (
	claimNamed claim = iota + 1
	claimHandedIn
	// claimPooled means that the call put the transaction in the pool.
	claimPooled
)

// A watch is the calls that await one id. Nearly always there is one, which then costs no allocation.
type watch struct {
	// first is nil if its wait has ended before the others'.
	first  *watcher
	claim  claim
	others map[*watcher]claim
}

func (w *watch) claimOf(by *watcher) claim {
	if w.first == by {
		return w.claim
	}
	return w.others[by]
}

// end removes the watchers for which ends is true, and reports whether any is left.
func (w *watch) end(ends func(*watcher, claim) bool) (anyIsLeft bool) {
	if w.first != nil && ends(w.first, w.claim) {
		w.first, w.claim = nil, 0
	}
	if w.others != nil {
		maps.DeleteFunc(w.others, ends)
	}
	return w.first != nil || len(w.others) > 0
}

// A watchlist is the one index of awaited ids. A watcher has no list of its own, so the claims of one that is
// dropped stay until there are enough of those to be worth a pass over all.
type watchlist struct {
	byID map[chain.TxID]watch
	// live counts the claims of watchers that still wait, and dead the others.
	live, dead int
	// peak is the most ids that byID has held, and latePeak the most since the last block.
	peak, latePeak int
}

func (l *watchlist) add(id chain.TxID, by *watcher, made claim) {
	w := l.byID[id]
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
	l.byID[id] = w
	l.peak, l.latePeak = max(l.peak, len(l.byID)), max(l.latePeak, len(l.byID))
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
	w, isWatched := l.byID[o.id]
	if !isWatched {
		return
	}
	anyIsLeft := w.end(func(by *watcher, made claim) bool {
		switch {
		case by.isDropped:
			l.dead--
		case o.status == statusDropped && made == claimNamed:
			return false
		default:
			l.live--
			o.wasPooled = made == claimPooled
			by.awaited, by.news = by.awaited-1, append(by.news, o)
			if len(by.news) == 1 {
				by.wake.Ring()
			}
		}
		return true
	})
	if anyIsLeft {
		l.byID[o.id] = w
	} else {
		delete(l.byID, o.id)
	}
}

func (l *watchlist) drop(by *watcher) {
	l.live, l.dead = l.live-by.awaited, l.dead+by.awaited
	by.awaited, by.isDropped = 0, true
	if l.dead > l.live/4 {
		l.purge()
	}
	if l.live == 0 {
		l.latePeak = 0
		l.fit()
	}
}

func (l *watchlist) purge() {
	for id, w := range l.byID {
		if w.end(func(by *watcher, _ claim) bool { return by.isDropped }) {
			l.byID[id] = w
		} else {
			delete(l.byID, id)
		}
	}
	l.dead, l.latePeak = 0, len(l.byID)
	l.fit()
}

// fit copies the map if it has been mostly empty since the last call, which is the only way to free the room that it once needed.
func (l *watchlist) fit() {
	if l.latePeak < l.peak/4 {
		narrow := make(map[chain.TxID]watch, len(l.byID))
		maps.Copy(narrow, l.byID)
		l.byID, l.peak = narrow, len(narrow)
	}
	l.latePeak = len(l.byID)
}

// unsettled returns the ids that are outlived, or that the pool should hold.
func (l *watchlist) unsettled(now chain.Time) (ids []chain.TxID) {
	for id, w := range l.byID {
		isDue := func(by *watcher, made claim) bool { return !by.isDropped && (made > claimNamed || id.Expiry() < now) }
		anyIsDue := w.first != nil && isDue(w.first, w.claim)
		for by, made := range w.others {
			anyIsDue = anyIsDue || isDue(by, made)
		}
		if anyIsDue {
			ids = append(ids, id)
		}
	}
	return ids
}
