package verify

import (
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
	// From is nil for what is salvaged.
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
	// HasCores, if set, reports whether several batches may be checked at once.
	HasCores func() bool

	queue []*Arrival
	// checks are under way, or wait for an earlier one. Their outcomes are handed on in order, which keeps chains whole.
	checks []*check
	// fitting is how many transactions have lately been checked within batchSpan.
	fitting int
}

// A check is one batch.
type check struct {
	batch []*Arrival
	// since is when its oldest came.
	since   time.Duration
	isEnded bool
}

// FullBatch is so many signatures that a larger batch is hardly cheaper for each.
const FullBatch = 1024

const (
	// mostChecks keeps up with 600,000 transactions a second.
	mostChecks   = 4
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
	for _, c := range in.checks {
		bytes += offeredBytes(c.batch)
	}
	return bytes + offeredBytes(in.queue)
}

func offeredBytes(arrivals []*Arrival) (bytes int) {
	for _, a := range arrivals {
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
	return slices.ContainsFunc(in.checks, func(c *check) bool { return c.since <= at }) || since <= at
}

// Advance starts the batches that are due. neededAt is when a block will next want what waits.
func (in *Intake) Advance(neededAt time.Duration, appetite Appetite, alarm *pace.Alarm) {
	for len(in.checks) == 0 || len(in.checks) < mostChecks && in.HasCores != nil && in.HasCores() {
		arrivals, txs, since := in.wanted(appetite)
		wait := min(max((neededAt-since)/2, shortestWait), longestWait)
		// Only a full batch is worth a further core.
		if arrivals == 0 || txs < FullBatch && (len(in.checks) > 0 || !alarm.Reached(min(since+wait, neededAt))) {
			return
		}
		most := max(in.fitting, leastBatch)
		if neededAt-alarm.Now < longestWait {
			most = min(most, FullBatch)
		}
		in.start(&check{batch: in.takeBatch(max(most/arrivals, leastShare), appetite), since: since})
	}
}

func (in *Intake) start(c *check) {
	in.checks = append(in.checks, c)
	sieve := in.OpenSieve()
	var took time.Duration
	in.Background(func() {
		defer sieve.Gate.Close()
		// A wait for a worker is left out, since smaller batches would only wait more often.
		begunAt := in.Uptime()
		in.Verifier.checkArrivals(c.batch, sieve)
		took = in.Uptime() - begunAt
	}, func() {
		c.isEnded = true
		in.learn(c.batch, took)
		in.handOn()
	})
}

// Salvage has transactions sifted whose signatures are known to hold.
func (in *Intake) Salvage(txs []*chain.Tx, pool *mempool.Pool, owner func(*chain.Tx) mempool.Owner) {
	a := &Arrival{Pool: pool, Owner: owner}
	c, sieve := &check{batch: []*Arrival{a}, since: in.Uptime()}, in.OpenSieve()
	in.checks = append(in.checks, c)
	in.Background(func() {
		defer sieve.Gate.Close()
		a.Candidates = CandidatesOf(txs)
		sieve.Sift(a.Candidates, pool, owner)
	}, func() {
		c.isEnded = true
		in.handOn()
	})
}

func (in *Intake) handOn() {
	for len(in.checks) > 0 && in.checks[0].isEnded {
		batch := in.checks[0].batch
		in.checks = slices.Delete(in.checks, 0, 1)
		for _, a := range batch {
			in.OnChecked(a)
		}
	}
}

// learn takes a batch that lasted so long. A short one may have fitted within a container's quota, so growth goes by steps.
func (in *Intake) learn(batch []*Arrival, took time.Duration) {
	fitting := min(int(time.Duration(txsIn(batch))*batchSpan/max(took, batchSpan/4)), mostBatch)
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
