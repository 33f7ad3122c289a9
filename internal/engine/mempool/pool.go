// Package mempool holds what waits for a block: transactions, and the packets and evidence that relays
// bring. Every pool is bounded, and fair among those who fill it.
package mempool

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/ledger"
)

// The reasons for which a pool turns a transaction away.
var (
	ErrNoRoom = errors.New("the next blocks are full, or this sender has its share of them; send again after the next block")
	ErrOrphan = errors.New("the transaction that must come first can no longer be saved, or was saved too long ago")
)

// An Owner answers for a share of a pool: a client's transactions count against their sender, and
// forwarded ones against the validator that brought them.
type Owner = chain.PublicKey

// An Origin says who has promised a client to see a transaction saved.
type Origin uint8

// A node asks another to adopt a transaction when it cannot reach the leaders itself.
const (
	NotAdopted Origin = iota
	AdoptedFromOutside
	AdoptedFromMember
)

// An Entry is a transaction whose signature has been checked.
type Entry struct {
	*chain.Tx
	Owner Owner
	// Arrived is an uptime, and Height the one being decided then.
	Arrived time.Duration
	Height  uint64
	// Unfunded means that the sender has no account until the transaction named as After gives it one.
	Unfunded bool
	// Backlog means that it has waited long, and gives way to fresh ones. A chain follows its first entry
	// in this, which keeps it in order.
	Backlog bool
	// Pledge is what it may take of its sender's balance.
	Pledge ledger.Pledge
	// Salvaged means that it comes from a block that was skipped, so its owner did not bring it to this node.
	Salvaged bool
	Origin   Origin
	// Settle, unless nil, is told as it leaves the pool whether it was saved.
	Settle func(saved bool)

	// place is its number in the order of ready entries, and 0 while it is parked.
	place uint64
	// lane is whose turn it takes. A whole chain takes its first owner's, which keeps it in order.
	lane Owner
	// deadline is the latest expiry of it and its ready predecessors, and isUrgent means that this is near.
	deadline chain.Time
	isUrgent bool
	// parked means that it has entered its pool by way of the parking room.
	parked, gone, saved bool
	// wasted means that the leash has counted it.
	wasted bool
}

// Gone reports whether the entry has left its pool.
func (e *Entry) Gone() bool { return e.gone }

// IsReady reports whether the entry is in a pool, and a block could hold it.
func (e *Entry) IsReady() bool { return e.place != 0 && !e.gone }

// IsParked reports whether the entry is in a pool, and waits for its predecessor.
func (e *Entry) IsParked() bool { return e.parked && !hasLeftParking(e) }

// minWeight stands for what a transaction costs in memory beyond its bytes.
const minWeight = 256

func weight(tx *chain.Tx) int { return max(len(tx.Raw), minWeight) }

// A Pool is a table of transactions by id. One goroutine changes it, and any may call Has, Holds, Find and All, or use a Tab.
//
// An entry is ready once the transaction that it names as After is saved or is ready itself, and ready
// entries are kept in an order in which a block can run them. An owner may hold no more than is still
// free, and nothing that is ready is pushed out.
//
// Until then an entry is parked, and goes nowhere. What it waits for may never come, so it may never
// pay a fee. Parked entries therefore have a small room of their own, which the oldest must leave.
type Pool struct {
	mutex         sync.RWMutex
	byID          map[chain.TxID]*Entry
	ready, parked room
	// floor is what an owner may hold however full the pool is.
	floor int
	// limits bound the ready transactions, whose bytes are in byClass.
	limits  Limits
	byClass classes
	// surplus is the part of byClass that lay beyond each depth at the last block, while Limits.Modest is set.
	surplus []classes
	places  uint64
	// now is the time of the newest block.
	now     chain.Time
	waiting map[chain.TxID][]*Entry
	orphans orphans
	pledges pledges
	leash   leash
	// failedIn has the turn in which a purse has lately had a transaction fail.
	failedIn map[chain.Address]uint64

	recalled recalled
}

// A room is a list of entries with the bytes that each owner has in it.
type room struct {
	entries        []*Entry
	capacity, used int
	byOwner        map[Owner]int
}

func (r *room) count(e *Entry, sign int) {
	r.used += sign * weight(e.Tx)
	if r.byOwner[e.Owner] += sign * weight(e.Tx); r.byOwner[e.Owner] == 0 {
		delete(r.byOwner, e.Owner)
	}
}

// New makes a pool for so many bytes of ready transactions, each of which counts as 256 at least. A
// floor above 0 is only for owners that are few and answer for their waste, and so need no leash.
func New(capacity, floor int) *Pool {
	return &Pool{
		byID: map[chain.TxID]*Entry{}, waiting: map[chain.TxID][]*Entry{}, pledges: pledges{}, floor: floor, limits: Limits{Bytes: capacity, Backlog: capacity},
		ready:  room{capacity: capacity, byOwner: map[Owner]int{}},
		parked: room{capacity: capacity / 4, byOwner: map[Owner]int{}}, failedIn: map[chain.Address]uint64{},
	}
}

// Len returns the number of transactions.
func (p *Pool) Len() int { return len(p.byID) }

// Bytes returns how much of the pool is used.
func (p *Pool) Bytes() int { return p.ready.used + p.parked.used }

// ReadyBytes returns the size of the transactions that a block could hold.
func (p *Pool) ReadyBytes() int { return p.byClass.total() }

// FreshBefore returns the size of the ready transactions that arrived before an uptime, and are no backlog.
func (p *Pool) FreshBefore(at time.Duration) (bytes int) {
	for _, e := range p.ready.entries {
		if e.Arrived < at && !e.Backlog {
			bytes += len(e.Raw)
		}
	}
	return bytes
}

// PartOf returns an owner's fraction of the ready transactions.
func (p *Pool) PartOf(owner Owner) float64 {
	return float64(p.ready.byOwner[owner]) / float64(max(p.ready.used, 1))
}

// Has reports whether a transaction is in the pool.
func (p *Pool) Has(id chain.TxID) bool { return p.Find(id) != nil }

// Holds is Has down to the signature, which an id does not cover.
func (p *Pool) Holds(tx *chain.Tx) bool {
	held := p.Find(tx.ID)
	return held != nil && bytes.Equal(held.Raw, tx.Raw)
}

// Allow sets what the pool takes from now on, within its capacity.
func (p *Pool) Allow(limits Limits) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limits = limits
	p.countSurplus()
}

// ownersShare lets one owner have that many times what is left of the allowance, so a newcomer finds room.
const ownersShare = 8

// refusal says why the pool would not take a ready entry that came behind so many other bytes, or is nil.
func (p *Pool) refusal(e *Entry, behind int) error {
	queue := p.queueFor(p.ready.byOwner[e.Owner])
	switch {
	case !p.fits(e, behind):
		return ErrNoRoom
	case !p.limits.reaches(e, *queue.of(e)+behind):
		return ErrOutwaited
	default:
		return nil
	}
}

// left keeps three quarters of the allowance for fresh entries, whatever a backlog has taken.
// What members have accepted has an allowance of its own, since new transactions would otherwise win every race for room.
func (p *Pool) left(origin Origin, backlog bool, held int) int {
	switch queue := p.queueFor(held); {
	case backlog:
		// A backlog that has become urgent counts as fresh, and frees no room by that.
		return p.limits.Backlog - max(queue.backlog, queue.total()-p.limits.Bytes)
	case origin == AdoptedFromMember:
		return p.limits.Bytes - p.byClass.ofMembers
	default:
		return max(p.limits.Bytes-queue.total(), p.limits.Bytes/4*3-queue.fresh)
	}
}

func (p *Pool) fits(e *Entry, behind int) bool {
	held := p.ready.byOwner[e.Owner]
	left := p.left(e.Origin, e.Backlog, held) - behind
	return held < ownersShare*left && p.leash.lets(e.Owner, held) && held+weight(e.Tx) <= p.ready.capacity-p.ready.used || held+weight(e.Tx) <= p.floor
}

// Age makes a backlog of the entries that arrived before an uptime, unless they are urgent.
func (p *Pool) Age(before time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, e := range p.ready.entries {
		p.byClass.count(e, -1)
		if first := p.predecessorOf(e); first != nil {
			e.Backlog = first.Backlog
		} else if e.Arrived < before && !e.isUrgent {
			e.Backlog = true
		}
		p.byClass.count(e, +1)
	}
	p.countSurplus()
}

// A Ledger is what a pool must know of the final blocks.
type Ledger struct {
	// Time is that of the newest.
	Time  chain.Time
	Saved func(chain.TxID) bool
	FeeOf FeeOf
}

// Add puts an entry in the pool, unless its transaction is there or is saved.
func (p *Pool) Add(e *Entry, final Ledger) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byID[e.ID] != nil || final.Saved(e.ID) {
		return nil
	}
	p.now = final.Time
	isReady, err := p.judge(e, final)
	amount, isCovered := p.claim(p.pledges.of(e), e, p.isAccepted(e.Origin), final.FeeOf)
	switch {
	case err != nil:
	case !isCovered:
		err = ErrPledged
	case !isReady:
		err = p.park(e)
	default:
		if err = p.refusal(e, 0); err == nil {
			p.byID[e.ID] = e
			p.release(e)
		}
	}
	if err == nil {
		p.pledges.add(e, amount)
	}
	return err
}

// Since returns the ready entries past a mark, in order, and the mark for the next call. The first mark
// is 0. The result is valid until the pool changes.
func (p *Pool) Since(mark uint64) ([]*Entry, uint64) {
	if mark == p.places {
		return nil, mark
	}
	ready := p.ready.entries
	return ready[sort.Search(len(ready), func(i int) bool { return ready[i].place > mark }):], p.places
}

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
	p.recalled.drop(func(tx *chain.Tx) bool { return tx.Guard.Expiry <= final.Time || final.Saved(tx.ID) })
	if len(p.pledges) > 0 {
		p.pledges = pledges{}
	}
	wasted := 0
	// A ready entry lies after its predecessor, whose fate is thus known.
	for _, e := range slices.Concat(p.ready.entries, p.Parked()) {
		e.saved = final.Saved(e.ID)
		stays := !e.saved && p.mayBeSaved(e, final, stands)
		amount, isCovered := uint64(0), false
		if stays {
			amount, isCovered = p.claim(p.pledges.of(e), e, true, final.FeeOf)
		}
		if !e.saved && !isCovered && e.place != 0 && !e.wasted {
			e.wasted = true
			wasted++
		}
		if isCovered || stays && p.isOfClients() {
			p.pledges.add(e, amount)
			p.keep(e, final)
		} else {
			left(e, e.saved)
			p.remove(e)
		}
	}
	if p.isOfClients() {
		p.leash.onBlock(p.ready.entries, wasted)
	}
	p.ready.entries = slices.DeleteFunc(p.ready.entries, (*Entry).Gone)
	p.parked.entries = slices.DeleteFunc(p.parked.entries, hasLeftParking)
	p.countSurplus()
	// What is filed under a predecessor is rebuilt here, so that nothing which has left stays in memory.
	clear(p.waiting)
	for _, e := range p.parked.entries {
		p.waiting[*e.After] = append(p.waiting[*e.After], e)
	}
}

func (p *Pool) isOfClients() bool { return p.floor == 0 }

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
	if delete(p.byID, e.ID); e.Settle != nil {
		e.Settle(e.saved)
	}
}
