package engine

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/engine/intake"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

// ErrCatchingUp means that the node's state is too old to answer from.
var ErrCatchingUp = errors.New("this node is still catching up; ask another, or try again shortly")

// A Door is what clients need of an engine. Any goroutine may use it, with no hold on the engine, so
// neither a client nor a vote waits for the other.
type Door struct {
	genesis  *chain.Genesis
	clock    Clock
	verifier *verify.Verifier
	// clients holds the transactions that this node answers for.
	clients  *mempool.Pool
	machine  atomic.Pointer[ledger.Machine]
	coming   atomic.Pointer[timetable]
	currency interface {
		StaysCaughtUp(time.Duration) bool
		NetworkHeight() uint64
	}
	// stage lets one batch at a time be rehearsed, since a second would have to start a process of its own.
	stage sync.Mutex
	// hasEnded is Config.EndedBy.
	hasEnded func(height uint64) bool
}

// A timetable says when blocks are expected, from the one being decided.
type timetable struct {
	// due is an uptime, and stamp the time that the block will bear.
	due   time.Duration
	stamp chain.Time
	// A block is due every interval, and is final after usual.
	interval, usual time.Duration
}

// stampAfter returns the time of the first block that is not due yet at an uptime.
func (t *timetable) stampAfter(uptime time.Duration) chain.Time {
	late := max(uptime-t.due, 0)
	return t.stamp.Add(chain.DurationOf((late + t.interval - 1).Truncate(t.interval)))
}

// CaughtUp reports whether the node's state is recent enough to answer from.
func (d *Door) CaughtUp() bool { return d.StaysCaughtUp(0) }

// StaysCaughtUp reports whether CaughtUp will hold for a span, if nothing happens.
func (d *Door) StaysCaughtUp(span time.Duration) bool { return d.currency.StaysCaughtUp(span) }

// NetworkHeight is the newest block that over a third of the power claims.
func (d *Door) NetworkHeight() uint64 { return d.currency.NetworkHeight() }

// PinHead returns the newest final block and its state, which the caller releases.
func (d *Door) PinHead() (*ledger.Head, *state.Version) { return d.machine.Load().PinHead() }

// Pending reports whether a client's transaction waits in this node's pool.
func (d *Door) Pending(id chain.TxID) bool { return d.clients.Has(id) }

// Clients returns that pool, for those of its methods that any goroutine may call.
func (d *Door) Clients() *mempool.Pool { return d.clients }

// openSieve returns a sieve for what is at this node now. The caller closes its gate.
func (d *Door) openSieve() verify.Sieve {
	sieve := verify.Sieve{Gate: d.machine.Load().OpenGate(d.clock.Now())}
	if coming := d.coming.Load(); coming != nil {
		sieve.Soonest = coming.stampAfter(d.clock.Uptime())
	}
	return sieve
}

// A Batch is a client's transactions on their way in.
type Batch struct {
	// Admissions has one answer for each transaction, and is complete after Engine.Admit.
	Admissions []Admission
	// Settle, if set before Engine.Admit, is told of each transaction that this batch adds to the pool, as that
	// leaves, whether it was saved. It must not block.
	Settle     func(saved bool)
	origin     mempool.Origin
	candidates []verify.Candidate
	isVerified bool
}

// Screen does the work on transactions that comes before their signatures. Verify checks those, and Engine.Admit does the rest.
// backlog is the client's word that these have waited long, and may give way to fresh ones.
func (d *Door) Screen(raw [][]byte, backlog bool) *Batch {
	return d.screen(raw, backlog, mempool.NotAdopted, false)
}

// ScreenAll is Screen for several clients' fresh transactions, which is far cheaper than for each if they are few.
func (d *Door) ScreenAll(requests [][][]byte) []*Batch {
	batches := make([]*Batch, len(requests))
	// After one rehearsal has failed, the rest of its batch is refused.
	if len(requests) > 1 && d.needsRehearsal() {
		for i, raw := range requests {
			batches[i] = d.Screen(raw, false)
		}
		return batches
	}
	all, first := d.screen(slices.Concat(requests...), false, mempool.NotAdopted, len(requests) > 1), 0
	for i, raw := range requests {
		end := first + len(raw)
		batches[i] = &Batch{Admissions: all.Admissions[first:end:end], candidates: all.candidates[first:end]}
		first = end
	}
	return batches
}

func (d *Door) needsRehearsal() bool {
	gate := d.machine.Load().OpenGate(d.clock.Now())
	defer gate.Close()
	return gate.NeedsRehearsal()
}

// Cost is the work that is left for Verify, in signatures of Ed25519.
func (b *Batch) Cost() int { return verify.CostOf(b.candidates) }

// Verify checks the signatures of batches together.
func (d *Door) Verify(batches ...*Batch) {
	lists := make([][]verify.Candidate, len(batches))
	for i, b := range batches {
		lists[i], b.isVerified = b.candidates, true
	}
	d.verifier.Each(lists...)
}

// Check is Screen and Verify.
func (d *Door) Check(raw [][]byte, backlog bool) *Batch {
	b := d.Screen(raw, backlog)
	d.Verify(b)
	return b
}

// Recheck is Check for what has been accepted already, and so is not refused for the wait before it.
func (d *Door) Recheck(raw [][]byte) *Batch {
	b := d.screen(raw, false, mempool.AdoptedFromMember, false)
	d.Verify(b)
	return b
}

func (d *Door) screen(raw [][]byte, backlog bool, origin mempool.Origin, isShared bool) *Batch {
	sieve := d.openSieve()
	sieve.Origin, sieve.IsFirst = origin, origin == mempool.NotAdopted
	sieve.Stage, sieve.IsShared = &d.stage, isShared
	gate := sieve.Gate
	defer gate.Close()
	b := &Batch{Admissions: make([]Admission, len(raw)), origin: origin, candidates: d.verifier.Screen(raw, sieve, d.clients, intake.SenderOf, backlog)}
	if closed := d.closed(gate.Head); closed != nil {
		for i := range b.candidates {
			c := &b.candidates[i]
			// What waits in the pool may be saved when a halt ends, so a refusal would be false.
			if waits := closed.Code == RefusedHalted && c.Copy; c.Tx != nil && !waits && !gate.Saved(c.Tx.ID) {
				c.Err = closed
			}
		}
	}
	return b
}

// Admit pools the transactions of verified batches that still stand, and sends them on toward a leader.
func (e *Engine) Admit(batches ...*Batch) {
	anyIsAccepted, untilRoom := false, e.untilRoom()
	for _, b := range batches {
		if !b.isVerified {
			panic("a batch came to the pool with its signatures unchecked")
		}
		e.intake.Admit(b.candidates, b.origin, b.Settle)
		b.answer(untilRoom)
		anyIsAccepted = anyIsAccepted || slices.ContainsFunc(b.Admissions, func(a Admission) bool { return a.Err == nil })
	}
	if anyIsAccepted {
		e.advance()
	}
}

// answer completes the Admissions. untilRoom is how long it is until the node expects to have room.
func (b *Batch) answer(untilRoom time.Duration) {
	var cause error
	var refusal *Refusal
	for i, c := range b.candidates {
		// An overload refuses thousands for one cause.
		if !errors.Is(c.Err, cause) {
			cause, refusal = c.Err, refusalOf(c.Err, untilRoom)
		}
		b.Admissions[i].Err = refusal
		if c.Tx != nil {
			b.Admissions[i].ID, b.Admissions[i].Copy, b.Admissions[i].Pooled = c.Tx.ID, c.Copy, c.Pooled
		}
	}
}

// untilRoom is how long it is until the next block should be final.
func (d *Door) untilRoom() time.Duration {
	if coming := d.coming.Load(); coming != nil {
		return max(coming.due+coming.usual-d.clock.Uptime(), pace.Moment)
	}
	return pace.Moment
}

func (d *Door) isOpen(head *ledger.Head) bool { return d.closed(head) == nil }

func (d *Door) closed(head *ledger.Head) *Refusal {
	switch now := max(d.clock.Now(), head.Time+1); {
	// Nobody may be left to tell a retired ledger's node that it is current.
	case d.hasEnded(head.Height):
		return refuse(RefusedHalted, "%s is halted for good: it was retired, and the provider has recorded its last block", d.genesis.Name)
	case !d.CaughtUp():
		return refuse(RefusedCatchingUp, "this node is at block %d and has not caught up; try another, or again shortly", head.Height)
	case head.Retiring && now > head.RetireAt:
		return refuse(RefusedHalted, "%s is halted for good: it was retired at %v", d.genesis.Name, head.RetireAt)
	case head.LeaseEnd == d.genesis.Time:
		// A successor with a backlog has no lease past its launch.
		return refuse(RefusedHalted, "%s is halted until it has taken what the provider had queued for its predecessor; "+
			"it resumes when a relay has brought that, unless the provider has retired it", d.genesis.Name)
	case now > head.LeaseEnd:
		return refuse(RefusedHalted, "%s is halted: its lease ran out at %v with no update from the provider; "+
			"it resumes when a relay brings one, unless the provider has retired it; "+
			`to find out, send a provider node the query "ledger" with {"id": %d}`,
			d.genesis.Name, head.LeaseEnd, d.genesis.Ledger)
	default:
		return nil
	}
}
