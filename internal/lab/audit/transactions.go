package audit

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/lab/history"
)

// receipts checks that every transaction with a receipt is where the receipt said, with that outcome.
type receipts struct {
	counter
	byHeight map[uint64][]history.Tx
}

func newReceipts(record *history.Batch) *receipts {
	r := &receipts{counter{invariant: ReceiptsKept}, map[uint64][]history.Tx{}}
	for _, tx := range record.Txs {
		if tx.Outcome.Saved() {
			r.byHeight[tx.Height] = append(r.byHeight[tx.Height], tx)
		}
	}
	return r
}

func (r *receipts) check(b *block) error {
	for _, tx := range r.byHeight[b.Height] {
		if int(tx.Index) >= len(b.txs) || history.KeyOf(b.txs[tx.Index].ID) != tx.Key {
			return fmt.Errorf("transaction %x… got a receipt for place %d of this block, and is not there", tx.Key, tx.Index)
		}
		if failure := b.results[tx.Index].Failure; (failure == "") != (tx.Outcome == history.Succeeded) {
			return fmt.Errorf("the outcome of transaction %x… is now %q, unlike in its receipt", tx.Key, failure)
		}
		r.checked++
	}
	delete(r.byHeight, b.Height)
	return nil
}

func (r *receipts) finish() error {
	for height, txs := range r.byHeight {
		return fmt.Errorf("transaction %x… got a receipt for block %d, which no node that answers has", txs[0].Key, height)
	}
	return nil
}

// once checks that no transaction is in two places, in a block past its expiry, or in any block
// after a client was told that it had expired.
type once struct {
	counter
	calledExpired map[history.Key]bool
	// saved holds ids by the second of their expiry. Past it, a repeat fails the check of expiry.
	saved map[uint64]map[history.Key]uint64
}

func newOnce(record *history.Batch) *once {
	o := &once{counter{invariant: AppliedOnce}, map[history.Key]bool{}, map[uint64]map[history.Key]uint64{}}
	for _, tx := range record.Txs {
		if tx.Outcome == history.Expired {
			o.calledExpired[tx.Key] = true
		}
	}
	return o
}

func (o *once) check(b *block) error {
	for _, tx := range b.txs {
		key, second := history.KeyOf(tx.ID), secondOf(tx.Guard.Expiry)
		switch earlier := o.saved[second][key]; {
		case tx.Ledger != b.Ledger:
			return fmt.Errorf("transaction %v was signed for ledger %d", tx.ID, tx.Ledger)
		case tx.Guard.Expiry < b.Time:
			return fmt.Errorf("transaction %v expired at %v, before its block", tx.ID, tx.Guard.Expiry)
		case earlier != 0:
			return fmt.Errorf("transaction %v was applied at height %d already", tx.ID, earlier)
		case o.calledExpired[key]:
			return fmt.Errorf("transaction %v is saved, though a node told its sender that it had expired", tx.ID)
		}
		if o.saved[second] == nil {
			o.saved[second] = map[history.Key]uint64{}
		}
		o.saved[second][key] = b.Height
		o.checked++
	}
	for second := range o.saved {
		if second < secondOf(b.Time) {
			delete(o.saved, second)
		}
	}
	return nil
}

func secondOf(t chain.Time) uint64 { return uint64(t) / 1000 }
