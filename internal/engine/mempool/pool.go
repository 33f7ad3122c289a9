// Package mempool holds what waits for a block: transactions, and the packets and evidence that relays
// bring. Every pool is bounded, and fair among those who fill it.
package mempool

import (
	"errors"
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
	// share is its owner's, and lane is whose turn it takes. A whole chain takes its first owner's, which keeps it in order.
	share, lane *share
	// deadline is the latest expiry of it and its ready predecessors, and isUrgent means that this is near.
	deadline chain.Time
	isUrgent bool
	// parked means that it has entered its pool by way of the parking room.
	parked, gone, saved bool
	// wasted means that the leash has counted it.
	wasted bool
	// size is that of Raw, which is a miss of the cache away.
	size int32
}

// Key returns the id.
func (e *Entry) Key() *chain.TxID { return &e.ID }

// Gone reports whether the entry has left its pool.
func (e *Entry) Gone() bool { return e.gone }

// IsReady reports whether the entry is in a pool, and a block could hold it.
func (e *Entry) IsReady() bool { return e.place != 0 && !e.gone }

// IsParked reports whether the entry is in a pool, and waits for its predecessor.
func (e *Entry) IsParked() bool { return e.parked && !hasLeftParking(e) }

// minWeight stands for what a transaction costs in memory beyond its bytes.
const minWeight = 256

func weight(tx *chain.Tx) int { return max(len(tx.Raw), minWeight) }

// A Pool is a table of transactions by id. One goroutine changes it, and any may call what find.go and changes.go have, or use a Tab.
//
// An entry is ready once the transaction that it names as After is saved or is ready itself, and ready
// entries are kept in an order in which a block can run them. An owner may hold no more than is still
// free, and nothing that is ready is pushed out.
//
// Until then an entry is parked, and goes nowhere. What it waits for may never come, so it may never
// pay a fee. Parked entries therefore have a small room of their own, which the oldest must leave.
type Pool struct {
	mutex sync.RWMutex
	byID  Table[*Entry]
	// count leaves out the entries that are gone.
	count  int
	ready  readyRoom
	parked parkingRoom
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
	diary    diary
	window   window
}

// mostParkedBytes does not grow with the pool, since anyone can fill it for nothing.
const mostParkedBytes = 8 << 20

// New makes a pool for so many bytes of ready transactions, each of which counts as 256 at least. A
// floor above 0 is only for owners that are few and answer for their waste, and so need no leash.
func New(capacity, floor int) *Pool {
	return &Pool{
		waiting: map[chain.TxID][]*Entry{}, pledges: pledges{}, floor: floor, limits: Limits{Bytes: capacity, Backlog: capacity},
		ready:  readyRoom{capacity: capacity, byOwner: map[Owner]*share{}},
		parked: parkingRoom{capacity: min(capacity/4, mostParkedBytes), byOwner: map[Owner]int{}}, failedIn: map[chain.Address]uint64{},
	}
}

// Len returns the number of transactions.
func (p *Pool) Len() int { return p.count }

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
	queue := p.queueFor(p.heldBy(e))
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
	held := p.heldBy(e)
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
	// FindSaved, unless nil, is Saved for up to AtOnce, at a fraction of the cost.
	FindSaved func(txs []*chain.Tx, saved []bool)
	FeeOf     FeeOf
}

// AtOnce is how many transactions are looked up together: enough to keep memory busy, and few enough that what they read stays in the cache.
const AtOnce = 64

// A window is the transactions of up to AtOnce entries, and which of them are saved.
type window struct {
	txs   [AtOnce]*chain.Tx
	saved [AtOnce]bool
}

func (w *window) fill(entries []*Entry, final Ledger) {
	txs := w.txs[:len(entries)]
	for i, e := range entries {
		txs[i] = e.Tx
		w.saved[i] = final.FindSaved == nil && final.Saved(e.ID)
	}
	if final.FindSaved != nil {
		final.FindSaved(txs, w.saved[:])
	}
}

// Add is AddAll for one entry.
func (p *Pool) Add(e *Entry, final Ledger) (refusal error) {
	p.AddAll([]*Entry{e}, final, func(_ int, err error) { refusal = err })
	return refusal
}

// AddAll puts entries in the pool, apart from those whose transactions are there or are saved. refused is given the index of each that it turns away.
func (p *Pool) AddAll(entries []*Entry, final Ledger, refused func(index int, err error)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.now = final.Time
	for first := 0; first < len(entries); first += AtOnce {
		some := entries[first:min(first+AtOnce, len(entries))]
		p.window.fill(some, final)
		p.byID.Prefetch(len(some), func(i int) *chain.TxID { return &some[i].ID })
		for i, e := range some {
			if p.window.saved[i] || p.byID.Get(&e.ID) != nil {
				continue
			}
			if err := p.add(e, final); err != nil {
				refused(first+i, err)
			}
		}
	}
}

func (p *Pool) add(e *Entry, final Ledger) error {
	e.size, e.share = int32(len(e.Raw)), nil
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
			p.file(e)
			p.release(e)
		}
	}
	if err == nil {
		p.pledges.add(e, amount)
		p.diary.noteAdded(e)
	}
	return err
}

// file makes the table afresh if parked entries have been pushing each other out, since no block may come to do that.
func (p *Pool) file(e *Entry) {
	if p.byID.Used() > 2*p.count+AtOnce {
		p.byID.Refill(p.ready.entries, p.Parked())
	}
	p.byID.Add(e)
	p.count++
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

func (p *Pool) isOfClients() bool { return p.floor == 0 }
