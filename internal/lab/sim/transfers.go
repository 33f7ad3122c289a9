package sim

import (
	"fmt"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/ledger/ledgertest"
)

// startTransfers has users send funds between ledgers, pay with what has arrived, and send it on.
func (w *world) startTransfers() {
	w.inStorm(1500*time.Millisecond, func() {
		from, to := pick(w.rng, w.ledgers...), pick(w.rng, w.ledgers...).genesis.Ledger
		r := app.Remittance{Ledger: to, To: ledgertest.Address(pick(w.rng, users...)), Asset: from.genesis.Ledger, Amount: 1 + w.rng.Uint64N(100)}
		if to == from.genesis.Ledger {
			// No ledger has this id, so the transfer comes back.
			r.Ledger = chain.MaxLedgers
		}
		if w.chance(0.4) {
			r.Asset, r.Amount = pick(w.rng, w.ledgers...).genesis.Ledger, 1+w.rng.Uint64N(10)
		}
		operation := app.SendTransfer.With(r)
		if w.chance(0.1) {
			operation = app.PayAsset.With(app.AssetPayment{To: r.To, Asset: r.Asset, Amount: r.Amount})
		}
		w.submit(w.sign(from, pick(w.rng, users...), "", 20*chain.Second, operation))
	})
}

// readAssets keeps what the ledger's newest state says of other ledgers.
func (c *chronicle) readAssets(v *app.View, ledgers []*chronicle) {
	if c.assets = assetmodel.Read(v); c.isProvider() {
		c.hubs = nil
		for _, other := range ledgers {
			c.hubs = append(c.hubs, must(assetmodel.ReadHub(v, other.genesis.Ledger)))
		}
	}
}

// checkAssets holds all ledgers against each other, at the moment at which one has a new block.
func (w *world) checkAssets(b *block) error {
	own := b.ledger
	moved, err := own.account.Observe(b.Header.Time, b.events)
	if err != nil {
		return err
	}
	if err := own.account.Compare(own.assets); err != nil || w.provider().hubs == nil {
		return err
	}
	// A block without either changes no queue. The next that does would show it if it had.
	if moved == 0 && len(b.body.Deliveries) == 0 {
		return nil
	}
	var accounts []*assetmodel.Account
	var states []*assetmodel.State
	for _, c := range w.ledgers {
		accounts, states = append(accounts, c.account), append(states, c.assets)
	}
	if w.traffic.transfers, err = assetmodel.Reconcile(accounts, true); err != nil {
		return err
	}
	for _, event := range b.events {
		if event.Kind == chain.EventArrived || event.Kind == chain.EventReturned {
			w.reach("transfer " + event.Kind[len("asset:"):])
		}
	}
	return w.traffic.transfers.CheckQueues(states, w.provider().hubs)
}

// stranded returns an error while a transfer of the storm is in flight. Fees go on being sent.
func (w *world) stranded(calm chain.Time) error {
	if t := w.traffic.transfers; t != nil && t.InFlight > 0 && t.OldestInFlight <= calm {
		return fmt.Errorf("a transfer of %v is still in flight", t.OldestInFlight)
	}
	return nil
}
