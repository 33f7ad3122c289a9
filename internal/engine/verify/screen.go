package verify

import (
	"errors"
	"slices"
	"sync"

	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/ledger"
)

// A Candidate is a transaction on its way into a pool.
type Candidate struct {
	// Tx is nil if it is malformed.
	Tx  *chain.Tx
	Err error
	// Copy means that it is saved, or that the pool holds it. There is nothing more to do.
	Copy bool
	// Unfunded means that its sender has no account yet, but its predecessor may open one.
	Unfunded bool
	// Backlog means that whoever brought it says that it has waited long.
	Backlog bool
	// Pooled means that it has entered the pool, and is ready.
	Pooled bool
	Pledge ledger.Pledge
	// Entry is blank. A sieve allocates it, since the engine is not held then.
	Entry *mempool.Entry
}

// Stands reports whether the candidate may still enter the pool.
func (c *Candidate) Stands() bool { return c.Err == nil && !c.Copy }

// CandidatesOf returns a candidate for each of some transactions.
func CandidatesOf(txs []*chain.Tx) []Candidate {
	candidates := make([]Candidate, len(txs))
	for i, tx := range txs {
		candidates[i].Tx = tx
	}
	return candidates
}

// ErrTooLate turns away a transaction that has not expired, and that a node nearer the leader may still get saved.
var ErrTooLate = errors.New("the transaction expires before the next block that this node can reach; sign with a later expiry")

// A Sieve is every test of transactions that is cheaper than their signatures, and the rehearsal that a native program needs before those.
type Sieve struct {
	Gate *ledger.Gate
	// Soonest is the time of the first block that they can reach.
	Soonest chain.Time
	Origin  mempool.Origin
	// IsFirst means that no validator has let the transactions in yet.
	IsFirst bool
	// IsRecall means that they are the pool's own recalled ones, and so no copies of what it holds.
	IsRecall bool
	// IsShared means that they come from several callers.
	IsShared bool
	// Stage, unless nil, is held during rehearsals.
	Stage sync.Locker
}

// Screen parses transactions and sifts them. Each that stands keeps a copy of its bytes, and so not the message that brought it.
func (v *Verifier) Screen(raw [][]byte, sieve Sieve, pool *mempool.Pool, owner func(*chain.Tx) mempool.Owner, backlog bool) []Candidate {
	v.Work.TxsParsed.Add(uint64(len(raw)))
	candidates, s := make([]Candidate, len(raw)), sieve.start(pool, owner)
	for stretch := range slices.Chunk(candidates, s.stretch()) {
		for window := range slices.Chunk(stretch, mempool.AtOnce) {
			s.parse(v.Domain.Network, window, raw[:len(window)], backlog)
			raw = raw[len(window):]
		}
		s.admitAll(stretch)
	}
	return candidates
}

// Sift judges candidates for a pool. owner says against whom one counts there.
func (s Sieve) Sift(candidates []Candidate, pool *mempool.Pool, owner func(*chain.Tx) mempool.Owner) {
	sifting := s.start(pool, owner)
	for window := range slices.Chunk(candidates, mempool.AtOnce) {
		sifting.reserve(window)
		sifting.admitAll(window)
	}
}

// A sifting is a sieve at work on one batch for one pool.
type sifting struct {
	Sieve
	pool  *mempool.Pool
	tab   *mempool.Tab
	owner func(*chain.Tx) mempool.Owner
}

func (s Sieve) start(pool *mempool.Pool, owner func(*chain.Tx) mempool.Owner) sifting {
	tab := pool.OpenTab()
	tab.Origin, tab.IsShared = s.Origin, s.IsShared
	return sifting{s, pool, tab, owner}
}

func (s *sifting) parse(network chain.Hash, window []Candidate, raw [][]byte, backlog bool) {
	if s.tab.IsFull(backlog) && s.turnAway(network, window, raw) {
		return
	}
	var txs [mempool.AtOnce]*chain.Tx
	var errs [mempool.AtOnce]error
	chain.ParseEach(network, raw, txs[:], errs[:])
	for i := range window {
		window[i] = Candidate{Tx: txs[i], Err: errs[i], Backlog: backlog}
	}
	s.reserve(window)
}

// turnAway answers for transactions that have come to a full pool, as most do in an overload. It copies none, and hashes them
// only to find those that the node has already. It does nothing if any deserves another answer, and reports whether it did.
func (s *sifting) turnAway(network chain.Hash, window []Candidate, raw [][]byte) bool {
	txs, err := chain.ParseTxs(network, raw)
	if err != nil || slices.ContainsFunc(txs, s.isTooLate) {
		return false
	}
	for i, tx := range txs {
		window[i] = Candidate{Tx: tx}
	}
	s.markCopies(window)
	for i := range window {
		if !window[i].Copy {
			window[i].Err = mempool.ErrNoRoom
		}
	}
	return true
}

func (s *sifting) markCopies(window []Candidate) {
	txs := make([]*chain.Tx, 0, mempool.AtOnce)
	for i := range window {
		if window[i].Err == nil {
			txs = append(txs, window[i].Tx)
		}
	}
	var found [mempool.AtOnce]bool
	s.Gate.FindSaved(txs, found[:])
	if !s.IsRecall {
		s.pool.FindHeld(txs, found[:])
	}
	next := 0
	for i := range window {
		if window[i].Err == nil {
			window[i].Copy = found[next]
			next++
		}
	}
}

func (s Sieve) isTooLate(tx *chain.Tx) bool { return tx.Guard.Expiry < s.Soonest }

// reserve makes the tests that need no state, and has what the others will read fetched.
func (s *sifting) reserve(window []Candidate) {
	s.markCopies(window)
	senders := make([]chain.Address, 0, mempool.AtOnce)
	for i := range window {
		c := &window[i]
		if !c.Stands() || s.isTooLate(c.Tx) {
			continue
		}
		c.Err = s.tab.Reserve(s.owner(c.Tx), c.Tx, c.Backlog)
		if c.Err == nil {
			senders = append(senders, c.Tx.FeePayer())
		}
	}
	s.Gate.Prefetch(senders)
}

func (s *sifting) admitAll(window []Candidate) {
	if s.needsRehearsal() {
		s.rehearse(window)
	}
	for i := range window {
		if c := &window[i]; c.Stands() {
			c.Err = s.admit(c, s.pool, s.tab)
		}
		if c := &window[i]; c.Stands() {
			c.Entry = new(mempool.Entry)
		}
	}
}

func (s Sieve) admit(c *Candidate, pool *mempool.Pool, tab *mempool.Tab) (err error) {
	c.Pledge, err = s.Gate.Admit(c.Tx)
	c.Unfunded = awaitsFunds(c.Tx, err, pool)
	switch {
	case err != nil && !c.Unfunded:
		return err
	case s.isTooLate(c.Tx):
		return ErrTooLate
	default:
		return tab.Pledge(c.Tx, c.Pledge, s.Gate.Head.FeeOf)
	}
}

func awaitsFunds(tx *chain.Tx, refusal error, pool *mempool.Pool) bool {
	return errors.Is(refusal, ledger.ErrUnknownSender) && tx.After != nil && pool.Has(*tx.After)
}
