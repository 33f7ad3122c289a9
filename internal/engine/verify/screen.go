package verify

import (
	"errors"
	"slices"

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
	Pledge  ledger.Pledge
}

// Stands reports whether the candidate may still enter the pool.
func (c *Candidate) Stands() bool { return c.Err == nil && !c.Copy }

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
}

// Screen parses transactions and sifts them. Each that stands keeps a copy of its bytes, and so not the message that brought it.
func (v *Verifier) Screen(raw [][]byte, sieve Sieve, pool *mempool.Pool, owner func(*chain.Tx) mempool.Owner, backlog bool) []Candidate {
	v.Work.TxsParsed.Add(uint64(len(raw)))
	candidates, tab := make([]Candidate, len(raw)), pool.OpenTab()
	tab.Origin = sieve.Origin
	for window := range slices.Chunk(candidates, siftedAtOnce) {
		if !tab.IsFull(backlog) || !v.turnAway(window, raw, sieve, pool) {
			for i := range window {
				c := &window[i]
				c.Tx, c.Err = chain.ParseTx(v.Domain.Network, slices.Clone(raw[i]))
				c.Backlog = backlog
			}
			sieve.sift(window, pool, tab, owner)
		}
		raw = raw[len(window):]
	}
	return candidates
}

// turnAway answers for transactions that have come to a full pool, as most do in an overload. It copies none and hashes them
// together, only to find those that the node has already. It does nothing if any deserves another answer, and reports whether it did.
func (v *Verifier) turnAway(window []Candidate, raw [][]byte, s Sieve, pool *mempool.Pool) bool {
	txs, err := chain.ParseTxs(v.Domain.Network, raw[:len(window)])
	if err != nil || slices.ContainsFunc(txs, s.isTooLate) {
		return false
	}
	for i, tx := range txs {
		if window[i] = (Candidate{Tx: tx, Copy: s.isCopy(tx, pool)}); !window[i].Copy {
			window[i].Err = mempool.ErrNoRoom
		}
	}
	return true
}

func (s Sieve) isCopy(tx *chain.Tx, pool *mempool.Pool) bool {
	return s.Gate.Saved(tx.ID) || !s.IsRecall && pool.Holds(tx)
}

func (s Sieve) isTooLate(tx *chain.Tx) bool { return tx.Guard.Expiry < s.Soonest }

// siftedAtOnce is enough to keep memory busy, and few enough that what they read stays in the cache.
const siftedAtOnce = 64

// Sift judges candidates for a pool. owner says against whom one counts there.
func (s Sieve) Sift(candidates []Candidate, pool *mempool.Pool, owner func(*chain.Tx) mempool.Owner) {
	tab := pool.OpenTab()
	tab.Origin = s.Origin
	for window := range slices.Chunk(candidates, siftedAtOnce) {
		s.sift(window, pool, tab, owner)
	}
}

func (s Sieve) sift(window []Candidate, pool *mempool.Pool, tab *mempool.Tab, owner func(*chain.Tx) mempool.Owner) {
	senders := make([]chain.Address, 0, len(window))
	for i := range window {
		c := &window[i]
		if c.Err != nil {
			continue
		}
		if c.Copy = s.isCopy(c.Tx, pool); c.Copy || s.isTooLate(c.Tx) {
			continue
		}
		if c.Err = tab.Reserve(owner(c.Tx), c.Tx, c.Backlog); c.Err == nil {
			senders = append(senders, c.Tx.FeePayer())
		}
	}
	s.Gate.Prefetch(senders)
	for i := range window {
		if c := &window[i]; c.Stands() {
			c.Err = s.admit(c, pool, tab)
		}
	}
}

func (s Sieve) admit(c *Candidate, pool *mempool.Pool, tab *mempool.Tab) (err error) {
	if s.IsFirst && s.Gate.NeedsRehearsal() {
		if err := s.rehearse(c.Tx, pool); err != nil {
			return err
		}
	}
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

// rehearse is dearer than a signature, and others wait for it. So it is only for a sender who has signed and can pay.
func (s Sieve) rehearse(tx *chain.Tx, pool *mempool.Pool) error {
	if err := s.Gate.CheckSender(tx); err != nil && !awaitsFunds(tx, err, pool) {
		return err
	}
	if len(chain.VerifyTxs([]*chain.Tx{tx})) > 0 {
		return ErrSignature
	}
	return s.Gate.Rehearse(tx)
}

// unchecked returns the transactions of candidates that stand and that no pool holds, with their places.
func (v *Verifier) unchecked(candidates []Candidate) (txs []*chain.Tx, places []int) {
	for i := range candidates {
		if c := &candidates[i]; c.Stands() && !v.isKnown(c.Tx) {
			txs, places = append(txs, c.Tx), append(places, i)
		}
	}
	return txs, places
}

// Each checks the signatures of candidates that stand, and refuses exactly the bad ones.
func (v *Verifier) Each(candidates []Candidate) {
	txs, places := v.unchecked(candidates)
	if len(txs) == 0 {
		return
	}
	v.count(len(txs))
	for _, bad := range chain.VerifyTxs(txs) {
		candidates[places[bad]].Err = ErrSignature
	}
}
