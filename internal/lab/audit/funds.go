package audit

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/lab/history"
)

// funds replays every movement of funds from the first state. Nobody may spend what they lack,
// and the ledger's own state at a late height must hold exactly the balances that are left.
type funds struct {
	counter
	balances map[chain.Address]uint64
	// supply is the first supply less all that was burned.
	supply uint64
	late   *statement
}

func newFunds(first, late *statement) *funds {
	f := &funds{counter: counter{invariant: Supply}, balances: first.balances, late: late}
	for _, balance := range first.balances {
		f.supply += balance
	}
	return f
}

// paysForSize reports whether an event can be the price of a large transaction's own bytes.
func paysForSize(tx *chain.Tx, event chain.Event) bool {
	priced := uint64(len(tx.Raw)) / chain.PricedBytes
	return event.Kind == chain.EventBurn && event.From == tx.Sender && priced > 0 && event.Amount%priced == 0 && event.Amount <= tx.MaxFee
}

func (f *funds) check(b *block) error {
	for i, result := range b.results {
		for _, event := range result.Events {
			if result.Failure != "" && result.Tx != (chain.TxID{}) && event.Kind != chain.EventFee && !paysForSize(b.txs[i], event) {
				return fmt.Errorf("failed transaction %v did more than pay its fee", result.Tx)
			}
			if err := f.move(event); err != nil {
				return err
			}
		}
	}
	if f.late == nil || b.Height != f.late.height {
		return nil
	}
	return f.compare(b)
}

func (f *funds) move(event chain.Event) error {
	if event.Kind != chain.EventTransfer && event.Kind != chain.EventFee && event.Kind != chain.EventBurn {
		return nil
	}
	held := f.balances[event.From]
	if held < event.Amount {
		return fmt.Errorf("%v spent %d while it held %d", event.From, event.Amount, held)
	}
	f.balances[event.From] = held - event.Amount
	if event.Kind == chain.EventBurn {
		f.supply -= event.Amount
	} else {
		f.balances[event.To] += event.Amount
	}
	f.checked++
	return nil
}

func (f *funds) compare(b *block) error {
	switch {
	case f.late.root != b.State:
		return fmt.Errorf("a node's state has root %v, and the header says %v", f.late.root, b.State)
	case f.late.supply != f.supply:
		return fmt.Errorf("the supply is %d, where the first supply less all that was burned is %d", f.late.supply, f.supply)
	}
	for _, accounts := range []map[chain.Address]uint64{f.balances, f.late.balances} {
		for account := range accounts {
			if f.late.balances[account] != f.balances[account] {
				return fmt.Errorf("%v holds %d, where its events add up to %d", account, f.late.balances[account], f.balances[account])
			}
		}
	}
	f.late = nil
	return nil
}

// reads checks that each answer was no older than asked for, and right for the height that it named.
// It follows funds, whose balances it reads.
type reads struct {
	counter
	funds    *funds
	byHeight map[uint64][]history.Read
}

func newReads(record *history.Batch, funds *funds) *reads {
	r := &reads{counter{invariant: FreshReads}, funds, map[uint64][]history.Read{}}
	for _, read := range record.Reads {
		// A read of the first state is judged with the first block, by its height alone.
		r.byHeight[max(read.Height, 1)] = append(r.byHeight[max(read.Height, 1)], read)
	}
	return r
}

func (r *reads) check(b *block) error {
	for _, read := range r.byHeight[b.Height] {
		if read.Height < read.MinHeight {
			return fmt.Errorf("a client that had seen height %d was answered from height %d", read.MinHeight, read.Height)
		}
		if balance := r.funds.balances[read.Account]; read.Height == b.Height && read.Balance != balance {
			return fmt.Errorf("a client was told that %v held %d, when it held %d", read.Account, read.Balance, balance)
		}
		r.checked++
	}
	delete(r.byHeight, b.Height)
	return nil
}

func (r *reads) finish() error {
	for height := range r.byHeight {
		return fmt.Errorf("a client was answered from block %d, which no node that answers has", height)
	}
	return nil
}
