package mempool

import (
	"bytes"

	"harbor/chain"
)

// This file is what any goroutine may ask of a pool.

// Has reports whether a transaction is in the pool.
func (p *Pool) Has(id chain.TxID) bool { return p.Find(id) != nil }

// Find returns the transaction with an id, or nil.
func (p *Pool) Find(id chain.TxID) *chain.Tx {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.find(&id)
}

func (p *Pool) find(id *chain.TxID) *chain.Tx {
	if e := p.byID.get(id); e != nil {
		return e.Tx
	}
	return p.recalled.byID[*id]
}

// Holds is FindHeld for one transaction.
func (p *Pool) Holds(tx *chain.Tx) bool {
	held := p.Find(tx.ID)
	return held != nil && bytes.Equal(held.Raw, tx.Raw)
}

// FindHeld marks those of up to AtOnce transactions that the pool holds down to their signatures, which an id does not cover.
// It clears no mark.
func (p *Pool) FindHeld(txs []*chain.Tx, held []bool) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.byID.live+len(p.recalled.byID) == 0 {
		return
	}
	p.byID.prefetch(txs)
	for i, tx := range txs {
		if own := p.find(&tx.ID); own != nil && bytes.Equal(own.Raw, tx.Raw) {
			held[i] = true
		}
	}
}
