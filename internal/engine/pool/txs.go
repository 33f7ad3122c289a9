// Package pool holds what waits for a block: transactions, and the packets and evidence that relays
// bring. Both pools are bounded, and fair among those who fill them.
package pool

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"harbor/chain"
)

// minWeight stands for what a transaction costs in memory beyond its bytes.
const minWeight = 256

// Txs is a pool of checked transactions, in order of arrival.
//
// A sender may hold no more of it than is still free. So one heavy sender gets half, n of them
// leave an (n+1)th for the rest, and nothing that was accepted is ever pushed out.
//
// Transactions that name one to come first get half of it at most. That one may never come, and
// then they pay no fee and need no account, so anyone can make them under any number of keys.
type Txs struct {
	capacity, used int
	usedByWaiting  int
	txs            []*chain.Tx
	byID           map[chain.TxID]arrival
	bySender       map[chain.Address]int
}

type arrival struct {
	tx *chain.Tx
	at time.Duration
}

// NewTxs makes a pool of that many bytes. A transaction counts as 256 at least.
func NewTxs(capacity int) *Txs {
	return &Txs{capacity: capacity, byID: map[chain.TxID]arrival{}, bySender: map[chain.Address]int{}}
}

func weight(tx *chain.Tx) int { return max(len(tx.Raw), minWeight) }

func waitingWeight(tx *chain.Tx) int {
	if tx.After == nil {
		return 0
	}
	return weight(tx)
}

// Len returns the number of transactions.
func (p *Txs) Len() int { return len(p.txs) }

// Bytes returns how much of the capacity is used.
func (p *Txs) Bytes() int { return p.used }

// Has reports whether a transaction is in the pool.
func (p *Txs) Has(id chain.TxID) bool {
	_, held := p.byID[id]
	return held
}

// HasExactly is Has down to the signature, which an id does not cover.
func (p *Txs) HasExactly(tx *chain.Tx) bool {
	held := p.byID[tx.ID].tx
	return held != nil && bytes.Equal(held.Raw, tx.Raw)
}

// Arrival returns when a transaction in the pool was added.
func (p *Txs) Arrival(id chain.TxID) time.Duration { return p.byID[id].at }

// HasRoom reports whether Add would succeed.
func (p *Txs) HasRoom(tx *chain.Tx) bool {
	return p.Has(tx.ID) ||
		p.bySender[tx.Sender]+weight(tx) <= p.capacity-p.used && p.usedByWaiting+waitingWeight(tx) <= p.capacity/2
}

// Add puts a transaction in the pool, unless it is there, and reports whether it now is.
func (p *Txs) Add(tx *chain.Tx, now time.Duration) bool {
	if !p.HasRoom(tx) {
		return false
	}
	if !p.Has(tx.ID) {
		p.byID[tx.ID] = arrival{tx, now}
		p.txs = append(p.txs, tx)
		p.bySender[tx.Sender] += weight(tx)
		p.used += weight(tx)
		p.usedByWaiting += waitingWeight(tx)
	}
	return true
}

// Remove takes out the transactions for which done is true, and returns how many.
func (p *Txs) Remove(done func(*chain.Tx) bool) int {
	before := len(p.txs)
	p.txs = slices.DeleteFunc(p.txs, func(tx *chain.Tx) bool {
		if !done(tx) {
			return false
		}
		delete(p.byID, tx.ID)
		p.used -= weight(tx)
		p.usedByWaiting -= waitingWeight(tx)
		if p.bySender[tx.Sender] -= weight(tx); p.bySender[tx.Sender] == 0 {
			delete(p.bySender, tx.Sender)
		}
		return true
	})
	return before - len(p.txs)
}

// All returns the transactions in order of arrival. It is valid until the next Remove.
func (p *Txs) All() []*chain.Tx { return p.txs }

// Fairest returns txs if they fit a count and a block's bytes, and otherwise InTurns.
func Fairest(txs []*chain.Tx, count int) []*chain.Tx {
	if fitting(txs, count) == len(txs) {
		return txs
	}
	return InTurns(txs, count)
}

// InTurns returns as many of txs as fit a count and a block's bytes, with the senders taking turns,
// each in its own order. Those that name one to come first may be of no use to a block, so past half
// of its room they go last.
func InTurns(txs []*chain.Tx, count int) []*chain.Tx {
	type turn struct {
		tx     *chain.Tx
		weight int
	}
	turns, bySender := make([]turn, len(txs)), map[chain.Address]int{}
	for i, tx := range txs {
		bySender[tx.Sender] += weight(tx)
		turns[i] = turn{tx, bySender[tx.Sender]}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.weight, b.weight) })
	ordered := make([]*chain.Tx, 0, len(turns))
	var last []*chain.Tx
	var waiting, waitingBytes int
	for _, turn := range turns {
		if tx := turn.tx; tx.After != nil {
			if waiting, waitingBytes = waiting+1, waitingBytes+len(tx.Raw); waiting > count/2 || waitingBytes > chain.MaxBlockTxBytes/2 {
				last = append(last, tx)
				continue
			}
		}
		ordered = append(ordered, turn.tx)
	}
	ordered = append(ordered, last...)
	return ordered[:fitting(ordered, count)]
}

func fitting(txs []*chain.Tx, count int) int {
	bytes := 0
	for i, tx := range txs {
		if bytes += len(tx.Raw); i >= count || bytes > chain.MaxBlockTxBytes {
			return i
		}
	}
	return len(txs)
}
