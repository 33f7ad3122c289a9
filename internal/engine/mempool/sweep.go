package mempool

import "slices"

// Sweep brings the pool up to a new block, and shows left each entry that it removes: those that are saved,
// that have expired, that never can follow their predecessor, and for which stands is false. stands renews an entry's pledge.
//
// A client's entry stays though its sender's funds no longer cover its fee beside the earlier pledges, since a block will save it, if only as failed.
// Leaders turn it away until those before it have gone, so it counts as waste, once. An offer leaves, and is sent again.
func (p *Pool) Sweep(final Ledger, stands func(*Entry) bool, left func(e *Entry, saved bool)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.now = final.Time
	p.orphans.forget(final.Time)
	p.sweepRecalled(final)
	p.pledges = emptied(p.pledges)
	wasted := 0
	// A ready entry lies after its predecessor, whose fate is thus known.
	for _, entries := range [...][]*Entry{p.ready.entries, p.Parked()} {
		for some := range slices.Chunk(entries, AtOnce) {
			p.window.fill(some, final)
			for i, e := range some {
				e.saved = p.window.saved[i]
				stays, isWaste := p.reconsider(e, final, stands)
				if isWaste {
					wasted++
				}
				if !stays {
					left(e, e.saved)
					p.remove(e)
				}
			}
		}
	}
	if p.isOfClients() {
		p.leash.onBlock(p.ready.entries, wasted)
	}
	p.compact()
	p.countSurplus()
}

// reconsider carries an entry over a block if it stays. isWaste means that it has just become waste.
func (p *Pool) reconsider(e *Entry, final Ledger, stands func(*Entry) bool) (stays, isWaste bool) {
	if e.saved {
		return false, false
	}
	mayBeSaved := p.mayBeSaved(e, final, stands)
	amount, isCovered := uint64(0), false
	if mayBeSaved {
		amount, isCovered = p.claim(p.pledges.of(e), e, true, final.FeeOf)
	}
	isWaste = !isCovered && e.place != 0 && !e.wasted
	e.wasted = e.wasted || isWaste
	stays = isCovered || mayBeSaved && p.isOfClients()
	if stays {
		p.pledges.add(e, amount)
		p.keep(e, final)
	}
	return stays, isWaste
}

// compact makes every list and index afresh from the entries that are left, so that nothing which has gone stays in memory.
func (p *Pool) compact() {
	p.ready.entries = slices.DeleteFunc(p.ready.entries, (*Entry).Gone)
	p.parked.entries = slices.DeleteFunc(p.parked.entries, hasLeftParking)
	p.diary.added = slices.DeleteFunc(p.diary.added, (*Entry).Gone)
	p.ready.refile()
	p.byID.Refill(p.ready.entries, p.parked.entries)
	p.window = window{}
	clear(p.waiting)
	for _, e := range p.parked.entries {
		e.share = nil
		p.waiting[*e.After] = append(p.waiting[*e.After], e)
	}
}

func (p *Pool) mayBeSaved(e *Entry, final Ledger, stands func(*Entry) bool) bool {
	isReady, err := p.judge(e, final)
	return err == nil && e.Guard.Expiry > final.Time && stands(e) && (e.place == 0 || isReady)
}

// keep carries an entry over a block, and makes it ready if it was only parked for that block.
func (p *Pool) keep(e *Entry, final Ledger) {
	if e.place != 0 {
		p.regrade(e)
	} else if isReady, _ := p.judge(e, final); isReady {
		p.unpark(e)
	}
}

func (p *Pool) remove(e *Entry) {
	if e.place == 0 {
		p.parked.count(e, -1)
	} else {
		p.ready.count(e, -1)
		p.byClass.count(e, -1)
	}
	e.gone = true
	p.count--
	if !e.saved {
		p.diary.noteLost(e.ID)
	}
	if e.Settle != nil {
		e.Settle(e.saved)
	}
}
