package mempool

import (
	"maps"
	"slices"

	"harbor/chain"
)

// Changes are what a copy of a pool must do to follow it. A copy may keep what was saved, since that does no harm.
type Changes struct {
	// Lost have left unsaved. Some may have come again since, and are among Added.
	Lost  []chain.TxID
	Added []*chain.Tx
	// IsWhole means that Added is all that the pool holds, the ready ones first, and replaces the copy.
	IsWhole bool
	// HasLostCount means that more were lost than Lost names. IsWhole is then set.
	HasLostCount bool
}

// mostLost bounds the ids that are kept for a copy which does not ask.
const mostLost = 1 << 16

// A diary is what has changed since the copy last asked. It lets the copy do without an index of its own.
type diary struct {
	isKept, hasLostCount bool
	added                []*Entry
	lost                 map[chain.TxID]bool
}

func (d *diary) noteAdded(e *Entry) {
	if d.isKept {
		d.added = append(d.added, e)
	}
}

func (d *diary) noteLost(id chain.TxID) {
	switch {
	case !d.isKept:
	case len(d.lost) == mostLost:
		*d = diary{hasLostCount: true}
	default:
		d.lost[id] = true
	}
}

// TakeChanges returns what has changed since the last call, or everything if whole is set or this is the first.
// Any goroutine may call it, for the pool's one copy.
func (p *Pool) TakeChanges(whole bool) Changes {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	d := p.diary
	p.diary = diary{isKept: true, lost: map[chain.TxID]bool{}}
	changes := Changes{Lost: slices.Collect(maps.Keys(d.lost)), IsWhole: whole || !d.isKept, HasLostCount: d.hasLostCount}
	if changes.IsWhole {
		changes.Added = slices.Concat(TxsOf(p.ready.entries), p.recalled.inOrder, TxsOf(p.Parked()))
	} else {
		changes.Added = TxsOf(slices.DeleteFunc(d.added, (*Entry).Gone))
	}
	clear(d.added)
	p.diary.added = d.added[:0]
	return changes
}

// MayHaveLost reports whether the next Changes may have an id among those that were lost.
func (p *Pool) MayHaveLost(id chain.TxID) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.diary.hasLostCount || p.diary.lost[id]
}
