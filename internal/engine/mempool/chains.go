package mempool

import (
	"maps"
	"slices"

	"harbor/chain"
)

// judge tells whether a block that holds the ready entries could go on with e.
func (p *Pool) judge(e *Entry, final Ledger) (isReady bool, err error) {
	if e.After == nil || final.Saved(*e.After) {
		return true, nil
	}
	if before := p.byID.Get(e.After); before != nil {
		return before.place != 0 && !e.Unfunded, nil
	}
	if e.After.Expiry() <= final.Time || p.orphans[*e.After] {
		p.orphans.add(e.ID)
		return false, ErrOrphan
	}
	return false, nil
}

func (p *Pool) park(e *Entry) error {
	parked := &p.parked
	if parked.byOwner[e.Owner]+weight(e.Tx) > parked.capacity/4 {
		return ErrNoRoom
	}
	for parked.used+weight(e.Tx) > parked.capacity {
		if oldest := parked.entries[0]; !hasLeftParking(oldest) {
			p.remove(oldest)
			p.unfile(oldest)
		}
		parked.entries[0], parked.entries = nil, parked.entries[1:]
	}
	p.file(e)
	p.waiting[*e.After] = append(p.waiting[*e.After], e)
	parked.entries, e.parked = append(parked.entries, e), true
	parked.count(e, +1)
	return nil
}

// unfile forgets the oldest parked entry, which is also the first of those that wait for its predecessor.
func (p *Pool) unfile(oldest *Entry) {
	filed := p.waiting[*oldest.After]
	if filed = filed[slices.Index(filed, oldest)+1:]; len(filed) == 0 {
		delete(p.waiting, *oldest.After)
	} else {
		p.waiting[*oldest.After] = filed
	}
}

// Parked returns the entries that wait for their predecessors, the oldest first.
func (p *Pool) Parked() []*Entry {
	return slices.DeleteFunc(slices.Clone(p.parked.entries), hasLeftParking)
}

func hasLeftParking(e *Entry) bool { return e.gone || e.place != 0 }

// unpark makes a parked entry ready, if its owner has room. Otherwise the next sweep tries again.
func (p *Pool) unpark(e *Entry) {
	if p.fits(e, 0) {
		p.parked.count(e, -1)
		p.release(e)
	}
}

// release makes an entry ready, and then the chains that were parked behind it.
func (p *Pool) release(first *Entry) {
	p.place(first)
	for next := len(p.ready.entries) - 1; next < len(p.ready.entries) && len(p.waiting) > 0; next++ {
		for _, e := range p.waiting[p.ready.entries[next].ID] {
			if !hasLeftParking(e) && !e.Unfunded && p.fits(e, 0) {
				p.parked.count(e, -1)
				p.place(e)
			}
		}
	}
}

func (p *Pool) place(e *Entry) {
	p.places++
	p.ready.add(e)
	e.place, e.lane = p.places, e.share
	if before := p.predecessorOf(e); before != nil {
		e.lane = before.lane
	}
	p.grade(e)
	p.byClass.count(e, +1)
}

// predecessorOf returns the ready entry that a ready one follows, or nil. One that a block has saved may be parked until the sweep.
func (p *Pool) predecessorOf(e *Entry) *Entry {
	if e.After == nil {
		return nil
	}
	if before := p.byID.Get(e.After); before != nil && before.IsReady() {
		return before
	}
	return nil
}

// orphans are transactions that can never be saved, though they have not expired. Remembering them
// lets the rest of their chain be told at once.
type orphans map[chain.TxID]bool

const mostOrphans = 1 << 16

func (o *orphans) add(id chain.TxID) {
	if *o == nil {
		*o = orphans{}
	}
	if len(*o) < mostOrphans {
		(*o)[id] = true
	}
}

func (o *orphans) forget(now chain.Time) {
	maps.DeleteFunc(*o, func(id chain.TxID, _ bool) bool { return id.Expiry() <= now })
}
