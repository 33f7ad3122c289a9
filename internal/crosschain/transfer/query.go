package transfer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// A LineRequest names any ledger of a line.
type LineRequest struct {
	Ledger chain.LedgerID `json:"ledger_id"`
}

// A Stock is how much of another line's currency a line holds, with what is on its way there or has not
// yet reached the provider from there.
type Stock struct {
	Asset  chain.Asset `json:"asset"`
	Amount uint64      `json:"amount"`
}

// A Line is the provider's books of a ledger and its successors.
type Line struct {
	Currency chain.Asset `json:"currency"`
	// Heir, Name and State are those of its newest ledger that has launched.
	Heir  chain.LedgerID `json:"ledger_id"`
	Name  string         `json:"name"`
	State string         `json:"state"`
	// NameLost means that a ledger of another line has taken that name since.
	NameLost bool `json:"name_lost,omitempty"`
	Link
	// Stocks has the first app.AssetsPerPage.
	Stocks []Stock `json:"stocks"`
	// Succession is what the ledger that was asked about takes over, or asks to.
	Succession chain.Succession `json:"succession,omitzero"`
	// Predecessor is the ledger from which it does so.
	Predecessor chain.LedgerID `json:"predecessor_id,omitempty"`
}

// LineQuery is a query of the provider.
var LineQuery = app.NewQuery("line", func(v *app.View, r LineRequest) (Line, error) {
	found := Line{Currency: ledgers.CurrencyOf(v, r.Ledger), Succession: ledgers.SuccessionOf(v, r.Ledger), Stocks: []Stock{}}
	found.Predecessor, _ = (&ledgers.Record{ID: r.Ledger}).Predecessor(v)
	heir, err := ledgers.Heir(v, found.Currency)
	if err != nil {
		return found, err
	}
	found.Heir, found.Name, found.State = heir.ID, heir.Name, heir.State
	if newest, err := ledgers.Named(v, heir.Name); err == nil {
		found.NameLost = ledgers.CurrencyOf(v, newest.ID) != found.Currency
	}
	found.Link, _ = links.Get(v, found.Currency)
	for key, amount := range stocks.Within(v, pair{Line: found.Currency}, 1) {
		if found.Stocks = append(found.Stocks, Stock{key.Other, amount}); len(found.Stocks) == app.AssetsPerPage {
			break
		}
	}
	return found, nil
})

// A PassageRequest names a transfer.
type PassageRequest struct {
	app.TransferID
	Destination chain.LedgerID `json:"destination"`
}

// A Passage is what the provider's books know of a transfer.
type Passage struct {
	Origin      Link `json:"origin"`
	Destination Link `json:"destination"`
	// Taken is the number of the origin's last transfer that the destination has confirmed.
	Taken uint64 `json:"taken"`
	// TakenFromMs is the time of the origin's block from which the provider took the transfer with that number, or a later time.
	TakenFromMs uint64 `json:"taken_from_ms,omitempty"`
	// Refusal is set while the provider holds the transfer on its way back.
	Refusal string `json:"refusal,omitempty"`
	// Queued is set while the provider holds it for the destination. Of what was queued before version 3
	// of the rules it has no index, and then this means that it may.
	Queued bool `json:"queued,omitempty"`
}

// PassageQuery is a query of the provider.
var PassageQuery = app.NewQuery("passage", func(v *app.View, r PassageRequest) (p Passage, _ error) {
	p.Origin, _ = links.Get(v, r.Origin)
	destination := ledgers.CurrencyOf(v, r.Destination)
	p.Destination, _ = links.Get(v, destination)
	p.Taken, _ = taken.Get(v, pair{destination, r.Origin})
	if v.Rules >= chain.GuardedRules {
		d, _ := datings.Get(v, r.Origin)
		p.TakenFromMs = uint64(d.Latest(r.Number - 1))
	}
	p.Refusal, _ = returning.Get(v, r.TransferID)
	p.Queued = v.Rules >= chain.FairRules && queued.Has(v, r.TransferID) ||
		p.Taken < r.Number && p.Destination.Confirmed < unindexed(v, destination, &p.Destination)
	return p, nil
})

// Queued returns the transfer for a line that follows the first `after`, unless it is confirmed.
func Queued(s app.State, line chain.Asset, after uint64) (chain.Transfer, bool) {
	if t, found := queues.Get(s, queueKey{line, after}); found {
		return t, true
	}
	w, found := withheld.Get(s, queueKey{line, after})
	return w.Transfer, found
}
