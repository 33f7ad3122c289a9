package audit

import (
	"errors"
	"fmt"
	"maps"

	"harbor/chain"
	"harbor/internal/lab/history"
)

// funds replays every movement of funds from the first state. Nobody may spend what they lack,
// and the ledger's own state at a late height must hold exactly the balances that are left.
type funds struct {
	counter
	balances balances
	// supply is the first supply, with all that was minted and less all that was burned. A mint may take it up to limit.
	supply, limit uint64
	late          *statement
	// credits is the fee credit that each account has left.
	credits map[chain.Address]uint64
}

func newFunds(first, late *statement) *funds {
	f := &funds{counter: counter{invariant: Supply}, balances: first.balances, credits: first.credits, late: late}
	for _, balance := range first.balances.stored.all {
		f.supply += balance
	}
	if issue := first.currency.Issue; issue != nil {
		f.limit = issue.Cap
	}
	return f
}

// onlyPays reports whether events can be a transaction's fee and the price of its own bytes, with the mark of its memo.
func onlyPays(tx *chain.Tx, events []chain.Event) bool {
	var price uint64
	for _, event := range events {
		if event.Kind == chain.EventBurn && (event.From == tx.FeePayer() || event.From == chain.CreditPool) {
			price += event.Amount
		} else if event.Kind != chain.EventFee && (tx.Memo == "" || event != chain.Event{Kind: chain.EventHasMemo}) {
			return false
		}
	}
	priced := uint64(len(tx.Raw)) / chain.PricedBytes
	return price == 0 || priced > 0 && price%priced == 0 && price <= tx.MaxFee
}

// followCredit checks that fee credit is paid for, and pays nothing but its own account's charges.
func (f *funds) followCredit(tx *chain.Tx, events []chain.Event) error {
	for i, event := range events {
		switch {
		case event.Kind == chain.EventSponsored && event.Amount > 0:
			if i == 0 || events[i-1] != (chain.Event{Kind: chain.EventTransfer, From: event.From, To: chain.CreditPool, Amount: event.Amount}) {
				return fmt.Errorf("%v got fee credit that nobody paid for", event.To)
			}
			f.credits[event.To] += event.Amount
		case event.From != chain.CreditPool || !changesBalance(event):
		case tx == nil || event.Kind == chain.EventTransfer || f.credits[tx.FeePayer()] < event.Amount:
			return fmt.Errorf("a %s took %d of fee credit that was not its sender's", event.Kind, event.Amount)
		default:
			f.credits[tx.FeePayer()] -= event.Amount
		}
	}
	return nil
}

func changesBalance(event chain.Event) bool {
	return event.Kind == chain.EventTransfer || event.Kind == chain.EventFee || event.Kind == chain.EventBurn
}

func (f *funds) check(b *block) error {
	for i, result := range b.results {
		var tx *chain.Tx
		if result.Tx != (chain.TxID{}) {
			tx = b.txs[i]
		}
		if result.Failure != "" && tx != nil && !onlyPays(tx, result.Events) {
			return fmt.Errorf("failed transaction %v did more than pay its fee", result.Tx)
		}
		if err := f.followCredit(tx, result.Events); err != nil {
			return err
		}
		for _, event := range result.Events {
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
	if !changesBalance(event) {
		return nil
	}
	switch held := f.balances.of(event.From); {
	case event.IsMint() && f.supply+event.Amount > f.limit:
		return fmt.Errorf("a mint of %d took the supply over its cap of %d", event.Amount, f.limit)
	case event.IsMint():
		f.supply += event.Amount
	case held < event.Amount:
		return fmt.Errorf("%v spent %d while it held %d", event.From, event.Amount, held)
	default:
		f.balances.changed[event.From] = held - event.Amount
	}
	if event.Kind == chain.EventBurn {
		f.supply -= event.Amount
	} else {
		f.balances.changed[event.To] = f.balances.of(event.To) + event.Amount
	}
	f.checked++
	return nil
}

func (f *funds) compare(b *block) error {
	switch {
	case f.late.root != b.State:
		return fmt.Errorf("a node's state has root %v, and the header says %v", f.late.root, b.State)
	case f.late.supply != f.supply:
		return fmt.Errorf("the supply is %d, where the first supply, the mints and the burns add up to %d", f.late.supply, f.supply)
	}
	for account := range mayDiffer(f.balances, f.late.balances) {
		if held, due := f.late.balances.of(account), f.balances.of(account); held != due {
			return fmt.Errorf("%v holds %d, where its events add up to %d", account, held, due)
		}
	}
	if maps.DeleteFunc(f.credits, func(_ chain.Address, left uint64) bool { return left == 0 }); !maps.Equal(f.credits, f.late.credits) {
		return errors.New("the accounts' fee credit is not what their events add up to")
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
		if balance := r.funds.balances.of(read.Account); read.Height == b.Height && read.Balance != balance {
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
