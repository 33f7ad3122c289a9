package verify

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/job"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

// An Arrival is what one peer has forwarded for one pool.
type Arrival struct {
	From *peerset.Peer
	Pool *mempool.Pool
	// Owner says against whom a transaction counts in the pool.
	Owner func(*chain.Tx) mempool.Owner
	Raw   [][]byte
	// Adopted means that it is no offer for a block of this node.
	Adopted bool
	Origin  mempool.Origin
	// Backlog means that its sender says that it has waited long.
	Backlog bool

	// Candidates and Forged are the outcome. Nothing counts that came with a forgery.
	Candidates []Candidate
	Forged     bool

	bytes int
	// aged is how many of Raw came before the current turn.
	aged int
	// since is when the oldest of Raw came.
	since time.Duration
}

// An Intake checks what peers forward. Most messages bring a few transactions, and a signature costs a
// fraction as much in a large batch, so they wait for each other while there is time.
type Intake struct {
	Verifier   *Verifier
	Background job.Runner
	OpenSieve  func() Sieve
	Uptime     func() time.Duration
	// OnChecked takes each arrival with its outcome.
	OnChecked func(*Arrival)

	queue []*Arrival
	// batch is being checked, and its oldest came at busySince.
	batch     []*Arrival
	busySince time.Duration
	busy      bool
	// fitting is how many transactions have lately been checked within batchSpan.
	fitting int
}

const (
	// A batch of fullBatch is hardly dearer, for each signature, than a larger one.
	fullBatch    = 1024
	mostBatch    = 4096
	leastBatch   = 256
	leastShare   = 16
	backlogBatch = 64 << 10
	// batchSpan is how long a batch should last. One that has begun shares the core with any block that falls due.
	batchSpan = pace.Moment / 4
	// An arrival of more than this is checked only as fast as a block can use it.
	smallBytes = 32 << 10
	// peerBytes bounds what waits from one peer, and queueBytes from all, apart from floorBytes each.
	floorBytes = 128 << 10
	peerBytes  = chain.MaxBlockTxBytes / 4
	queueBytes = 3 * peerBytes

	// longestWait is for more signatures to fill a batch. It counts from the oldest, so no peer can lengthen it.
	longestWait  = pace.Moment
	shortestWait = longestWait / 32
)

// Add queues a peer's message, and reports whether there was room.
func (in *Intake) Add(next Arrival, now time.Duration) bool {
	next.bytes = weightOf(next.Raw)
	var earlier *Arrival
	total := 0
	for _, a := range in.queue {
		if total += a.bytes; a.From == next.From && a.Pool == next.Pool && a.Backlog == next.Backlog {
			earlier = a
		}
	}
	switch {
	case earlier == nil && total < 4*queueBytes:
		next.since = now
		in.queue = append(in.queue, &next)
	case earlier != nil && (earlier.bytes < floorBytes || earlier.bytes < peerBytes && total < queueBytes):
		earlier.Raw, earlier.bytes = append(earlier.Raw, next.Raw...), earlier.bytes+next.bytes
	default:
		return false
	}
	return true
}

func weightOf(txs [][]byte) (bytes int) {
	for _, raw := range txs {
		bytes += len(raw) + 32
	}
	return bytes
}

// An Appetite says for which kind of transactions a block has more room than it has checked ones.
type Appetite struct {
	Fresh, Backlog bool
	// IsSated means that the block has ended and none is coming, so that not even a small offer is worth its check.
	IsSated bool
}

func (a *Arrival) isWanted(appetite Appetite) bool {
	if a.Backlog {
		return a.Adopted || appetite.Backlog
	}
	return a.Adopted || appetite.Fresh || a.bytes <= smallBytes && !appetite.IsSated
}

// DropOffers forgets what was forwarded for a block of this node. Its senders turn to the next leader.
func (in *Intake) DropOffers() {
	in.queue = slices.DeleteFunc(in.queue, func(a *Arrival) bool { return !a.Adopted })
}

// AgeOffers is called as a turn begins, and forgets the offers that have waited through the whole of the last one. They
// have gone to another leader by now, and here would hold room against credit for new ones.
func (in *Intake) AgeOffers() {
	for _, a := range in.queue {
		if !a.Adopted {
			a.bytes -= weightOf(a.Raw[:a.aged])
			a.Raw = a.Raw[a.aged:]
			a.aged = len(a.Raw)
		}
	}
	in.queue = slices.DeleteFunc(in.queue, func(a *Arrival) bool { return len(a.Raw) == 0 })
}

// FreshBytes returns the size of what waits to be checked, and is no backlog.
func (in *Intake) FreshBytes() (bytes int) {
	for _, a := range in.queue {
		if !a.Backlog {
			bytes += a.bytes
		}
	}
	return bytes
}

// OfferedBytes returns the size of what has come for a block of this node, and is not in its pool yet.
func (in *Intake) OfferedBytes() (bytes int) {
	for _, a := range slices.Concat(in.queue, in.batch) {
		if !a.Adopted {
			bytes += a.bytes - 32*len(a.Raw)
		}
	}
	return bytes
}

// wanted returns how many arrivals and transactions are to be checked, and when the oldest came.
func (in *Intake) wanted(appetite Appetite) (arrivals, txs int, since time.Duration) {
	since = pace.Never
	for _, a := range in.queue {
		if a.isWanted(appetite) {
			arrivals, txs, since = arrivals+1, txs+len(a.Raw), min(since, a.since)
		}
	}
	return arrivals, txs, since
}

// HoldsFrom reports whether anything wanted that came by an uptime is still unchecked.
func (in *Intake) HoldsFrom(at time.Duration, appetite Appetite) bool {
	_, _, since := in.wanted(appetite)
	return in.busy && in.busySince <= at || since <= at
}

// Advance starts a batch if one is due. neededAt is when a block will next want what waits.
func (in *Intake) Advance(neededAt time.Duration, appetite Appetite, alarm *pace.Alarm) {
	arrivals, txs, since := in.wanted(appetite)
	if in.busy || arrivals == 0 {
		return
	}
	wait := min(max((neededAt-since)/2, shortestWait), longestWait)
	if txs < fullBatch && !alarm.Reached(min(since+wait, neededAt)) {
		return
	}
	most := max(in.fitting, leastBatch)
	if neededAt-alarm.Now < longestWait {
		most = min(most, fullBatch)
	}
	batch, sieve := in.takeBatch(max(most/arrivals, leastShare), appetite), in.OpenSieve()
	in.busy, in.batch, in.busySince = true, batch, since
	var took time.Duration
	in.Background(func() {
		defer sieve.Gate.Close()
		// A wait for a worker is left out, since smaller batches would only wait more often.
		begunAt := in.Uptime()
		in.Verifier.checkArrivals(batch, sieve)
		took = in.Uptime() - begunAt
	}, func() {
		in.busy, in.batch = false, nil
		in.learn(batch, took)
		for _, a := range batch {
			in.OnChecked(a)
		}
	})
}

// learn takes a batch that lasted so long. A short one may have fitted within a container's quota, so growth goes by steps.
func (in *Intake) learn(batch []*Arrival, took time.Duration) {
	txs := 0
	for _, a := range batch {
		txs += len(a.Raw)
	}
	fitting := min(int(time.Duration(txs)*batchSpan/max(took, batchSpan/4)), mostBatch)
	if took > batchSpan || fitting > in.fitting {
		in.fitting = fitting
	}
}

// takeBatch takes an equal share from each peer, so that one's burst holds up nobody else. It takes little
// of any backlog, since fresh transactions wait for the batch to end.
func (in *Intake) takeBatch(share int, appetite Appetite) (batch []*Arrival) {
	backlog := 0
	in.queue = slices.DeleteFunc(in.queue, func(a *Arrival) bool {
		if !a.isWanted(appetite) {
			return false
		}
		count, before := 0, a.bytes
		for ; count < min(share, len(a.Raw)) && (!a.Backlog || backlog < backlogBatch); count++ {
			if a.bytes -= len(a.Raw[count]) + 32; a.Backlog {
				backlog += len(a.Raw[count])
			}
		}
		if taken := *a; count > 0 {
			taken.Raw, taken.bytes, a.Raw = a.Raw[:count:count], before-a.bytes, a.Raw[count:]
			a.aged = max(a.aged-count, 0)
			batch = append(batch, &taken)
		}
		return len(a.Raw) == 0
	})
	return batch
}

func (v *Verifier) checkArrivals(batch []*Arrival, sieve Sieve) {
	for _, a := range batch {
		sieve.Origin, sieve.IsFirst = a.Origin, a.Origin == mempool.AdoptedFromOutside
		a.Candidates = v.Screen(a.Raw, sieve, a.Pool, a.Owner, a.Backlog)
		a.Forged = slices.ContainsFunc(a.Candidates, func(c Candidate) bool { return c.Tx == nil || errors.Is(c.Err, ErrSignature) })
	}
	// A client that retries has its transaction forwarded by several nodes at once, and only the first
	// is checked. If that came with a forgery, the others are checked after all.
	groups, repeats := v.firsts(batch)
	v.markForged(batch, groups)
	clear(groups)
	for _, r := range repeats {
		if r.Copy = !r.first.Forged; !r.Copy && !batch[r.arrival].Forged && !v.isKnown(r.Tx) {
			groups[r.arrival] = append(groups[r.arrival], r.Tx)
		}
	}
	v.markForged(batch, groups)
}

func (v *Verifier) markForged(batch []*Arrival, groups [][]*chain.Tx) {
	for _, bad := range v.blame(groups) {
		batch[bad].Forged = true
	}
}

// A repeat is a candidate whose very bytes came earlier in the batch, for the same pool.
type repeat struct {
	*Candidate
	arrival int
	first   *Arrival
}

// firsts returns what is to be checked of each arrival, apart from the repeats.
func (v *Verifier) firsts(batch []*Arrival) (groups [][]*chain.Tx, repeats []repeat) {
	type place struct {
		pool *mempool.Pool
		id   chain.TxID
	}
	type sighting struct {
		raw []byte
		in  *Arrival
	}
	seen, groups := map[place]sighting{}, make([][]*chain.Tx, len(batch))
	for i, a := range batch {
		for j := range a.Candidates {
			c := &a.Candidates[j]
			if a.Forged || !c.Stands() {
				continue
			}
			at := place{a.Pool, c.Tx.ID}
			if first := seen[at]; bytes.Equal(first.raw, c.Tx.Raw) {
				repeats = append(repeats, repeat{c, i, first.in})
			} else if seen[at] = (sighting{c.Tx.Raw, a}); !v.isKnown(c.Tx) {
				groups[i] = append(groups[i], c.Tx)
			}
		}
	}
	return groups, repeats
}
