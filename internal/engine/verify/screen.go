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
}

// Stands reports whether the candidate may still enter the pool.
func (c *Candidate) Stands() bool { return c.Err == nil && !c.Copy }

// Screen makes every test of transactions that is cheaper than their signatures. owner says against
// whom one counts in the pool. Each keeps a copy of its bytes, and so not the message that brought it.
func (v *Verifier) Screen(raw [][]byte, gate *ledger.Gate, pool *mempool.Pool, owner func(*chain.Tx) mempool.Owner, backlog bool) []Candidate {
	v.Work.TxsParsed.Add(uint64(len(raw)))
	candidates := make([]Candidate, len(raw))
	senders, taken := make([]chain.Address, 0, min(len(raw), screenedAtOnce)), 0
	for start := 0; start < len(raw); start += screenedAtOnce {
		window := candidates[start:min(start+screenedAtOnce, len(raw))]
		senders = senders[:0]
		for i := range window {
			c := &window[i]
			if c.Tx, c.Err = chain.ParseTx(v.Domain.Network, slices.Clone(raw[start+i])); c.Err != nil {
				continue
			}
			c.Copy, c.Backlog = gate.Saved(c.Tx.ID) || pool.Holds(c.Tx), backlog
			// In an overload most are refused, so that must cost next to nothing.
			if c.Stands() && !pool.Room(owner(c.Tx), c.Tx, backlog, taken) {
				c.Err = mempool.ErrNoRoom
			} else if c.Stands() {
				senders, taken = append(senders, c.Tx.Sender), taken+len(c.Tx.Raw)
			}
		}
		gate.Prefetch(senders)
		for i := range window {
			if c := &window[i]; c.Stands() {
				c.admit(gate, pool)
			}
		}
	}
	return candidates
}

// screenedAtOnce is enough to keep memory busy, and few enough that what they read stays in the cache.
const screenedAtOnce = 64

func (c *Candidate) admit(gate *ledger.Gate, pool *mempool.Pool) {
	c.Err = gate.Admit(c.Tx)
	if errors.Is(c.Err, ledger.ErrUnknownSender) && c.Tx.After != nil && pool.Has(*c.Tx.After) {
		c.Err, c.Unfunded = nil, true
	}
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
