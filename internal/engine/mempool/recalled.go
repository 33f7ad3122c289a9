package mempool

import (
	"slices"

	"harbor/chain"
)

// recalled is what a node accepted before its start. Its state may then be too old to judge them, and its pool may have less
// room, so they wait apart. Has and FindHeld count them all along, since to refuse one and save it later would be a false answer.
type recalled struct {
	inOrder []*chain.Tx
	byID    map[chain.TxID]*chain.Tx
}

func (r *recalled) drop(isOver func(*chain.Tx) bool) {
	r.inOrder = slices.DeleteFunc(r.inOrder, func(tx *chain.Tx) bool {
		if !isOver(tx) {
			return false
		}
		delete(r.byID, tx.ID)
		return true
	})
	if len(r.inOrder) == 0 {
		*r = recalled{}
	}
}

func (p *Pool) sweepRecalled(final Ledger) {
	p.recalled.drop(func(tx *chain.Tx) bool { return final.Saved(tx.ID) })
	p.loseRecalled(func(tx *chain.Tx) bool { return tx.Guard.Expiry <= final.Time })
}

func (p *Pool) loseRecalled(isOver func(*chain.Tx) bool) {
	for _, tx := range p.recalled.inOrder {
		if isOver(tx) && p.byID.Get(&tx.ID) == nil {
			p.diary.noteLost(tx.ID)
		}
	}
	p.recalled.drop(isOver)
}

// Recall takes transactions whose signatures have been checked. They leave once saved or expired, or by DropRecalled.
func (p *Pool) Recall(txs []*chain.Tx) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recalled = recalled{byID: map[chain.TxID]*chain.Tx{}}
	for _, tx := range txs {
		if p.find(&tx.ID) == nil {
			p.recalled.inOrder, p.recalled.byID[tx.ID] = append(p.recalled.inOrder, tx), tx
		}
	}
}

// Recalled returns those that still wait apart. The result is valid until the pool changes.
func (p *Pool) Recalled() []*chain.Tx { return p.recalled.inOrder }

// DropRecalled ends the wait of those that have been added, or turned away for good.
func (p *Pool) DropRecalled(ids map[chain.TxID]bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loseRecalled(func(tx *chain.Tx) bool { return ids[tx.ID] })
}
