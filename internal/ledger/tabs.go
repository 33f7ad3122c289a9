package ledger

import (
	"strconv"

	"harbor/app"
	"harbor/chain"
)

// fitOnTab is fitArrival from version 7 of the rules. Of the growth, the origin owes all but what is paid.
func (x *execution) fitOnTab(origin chain.Asset, growth, paid int64) error {
	c := x.role.Context
	if growth <= 0 {
		if growth < 0 {
			x.run.RelieveTab(c, origin, uint64(-growth))
		}
		return nil
	}
	isEntry := growth >= app.EntryOverhead
	if err := x.fit(growth, !isEntry); err != nil {
		return err
	}
	// The last quarter is for the ledger's own users. Tabs are left out here, or some neighbours could shut out the others.
	size, limit := uint64(int64(x.room.Size)+x.run.Growth()), x.room.Limit()
	crowded, owed := limit-limit/4, app.OwedByAll(&c.View)
	if isEntry && size > crowded+owed {
		return app.ErrStateFull
	}
	// An application may have deleted what earlier arrivals stored. The tabs need never cover more than the whole state.
	unpaid := min(growth-paid, int64(size)-int64(owed))
	if unpaid <= 0 {
		return nil
	}
	return x.run.ChargeTab(c, origin, uint64(unpaid), app.TabTerms{Limit: limit, Price: x.room.Terms.Price, IsCrowded: size > crowded})
}

// bringsFee reports whether a transfer has left its recipient with a fee in the ledger's own currency. That pays for a
// new account: whoever sent it has either lost that much, or pays a fee to get it back.
func (b *Block) bringsFee(t *chain.Transfer) bool {
	return t.Asset == b.Currency() && b.Balance(t.To) >= max(b.execution.head.Terms.Fee, 1)
}

// reliefPerTx is about one new customer. A fee covers the first KiB that a transaction adds, and this is a quarter of that.
const reliefPerTx = chain.PricedBytes / 4

// relieveTab lets a transaction's fee pay toward the tab of one neighbour that it has to do with: the ledger whose currency it
// moves, or that to which it sends. So the tab of a neighbour whose customers use this ledger empties by itself. events are the operations'.
func (x *execution) relieveTab(events []chain.Event) {
	for i := range events {
		wasOwed := x.relieveFor(&events[i])
		if wasOwed {
			return
		}
	}
}

func (x *execution) relieveFor(event *chain.Event) (wasOwed bool) {
	switch event.Kind {
	case chain.EventAssetMoved:
		asset, err := strconv.ParseUint(event.Subject, 10, 32)
		return err == nil && x.run.RelieveForSpending(x.role.Context, event.From, chain.Asset(asset), reliefPerTx)
	case chain.EventSent:
		t, described := chain.TransferOf(*event)
		return described && x.run.RelieveTab(x.role.Context, t.Destination, reliefPerTx)
	}
	return false
}

// DiscountRecords is for a role's move to version 7 of the rules.
func (b *Block) DiscountRecords() { b.execution.run.DiscountRecords(b.Moment) }
