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
	if e := p.byID.Get(id); e != nil {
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
	if p.count+len(p.recalled.byID) == 0 {
		return
	}
	p.byID.Prefetch(len(txs), func(i int) *chain.TxID { return &txs[i].ID })
	var own [AtOnce][]byte
	for i, tx := range txs {
		if found := p.find(&tx.ID); found != nil {
			own[i] = found.Raw
		}
	}
	// These loops wait for memory once, where one would for each transaction.
	for i, tx := range txs {
		if raw := own[i]; len(raw) != len(tx.Raw) || raw[0] != tx.Raw[0] || raw[len(raw)-1] != tx.Raw[len(raw)-1] {
			own[i] = nil
		}
	}
	for i, tx := range txs {
		held[i] = held[i] || own[i] != nil && bytes.Equal(own[i], tx.Raw)
	}
}
