package crosschain

import (
	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

var (
	errUnwanted = app.NewFailure("unwanted")
	escrow      = chain.ReservedAddress("escrow")
	// strangers are the accounts that only ever receive.
	strangers = []chain.Address{ledgertest.Address("dave"), chain.FeePool, chain.StakePool, chain.DepositPool, chain.CreditPool, chain.Abroad, escrow}
)

// choosy is what every consumer runs. It does with a transfer what the memo says.
var choosy = &app.Application{
	Name: payments.Application.Name, Version: 1, Operations: payments.Application.Operations,
	IsKeyless: func(_ *app.View, account chain.Address) bool { return account == escrow },
	OnArrival: func(c *app.Context, t chain.Transfer) error {
		if t.Memo == "panic" {
			panic("a fault")
		}
		if t.Memo == "slow" {
			c.Spend(app.ArrivalWork / 2)
		}
		return map[string]error{"refuse": errUnwanted}[t.Memo]
	},
}

// trade has a user sponsor any account, or pay or transfer it any asset, on any ledger or on none.
func (w *world) trade() {
	all, user := w.model.launched(), pick(w, users...)
	from := w.model.heir(pick(w, all...).line)
	r := app.Remittance{
		Ledger: pick(w, pick(w, all...).id, pick(w, all...).id, pick(w, w.model.ledgers...).id, chain.LedgerID(w.random.IntN(int(w.model.lastID)+2))),
		To:     pick(w, ledgertest.Address(pick(w, users...)), ledgertest.Address(pick(w, users...)), pick(w, strangers...)),
		Asset:  pick(w, from, pick(w, all...)).line,
		Memo:   pick(w, "", "", "order: 7", "slow", "refuse", "panic", (w.Now - chain.Time(20*chain.Second)).String()),
	}
	held := from.purses[purse{ledgertest.Address(user), r.Asset}]
	if r.Amount = max(1, pick(w, held, held+1, held/2, w.random.Uint64N(100))); r.Asset == from.line {
		// Users keep enough of a ledger's own currency for its fees.
		r.Amount = pick(w, 1, 1+w.random.Uint64N(100), 1+w.random.Uint64N(1e6), 1+w.random.Uint64N(1e6), 50*ledgertest.Funds)
	}
	switch {
	case from.ledger.Stopped:
	case w.oneIn(20) && r.Asset == from.line:
		from.ledger.Send(user, app.Sponsor.With(app.Sponsorship{Account: r.To, Amount: r.Amount}))
	case w.oneIn(5) && r.Asset == from.line:
		from.ledger.Send(user, payments.Pay.With(payments.Payment{To: r.To, Amount: r.Amount}))
	case r.To == chain.Abroad:
		require.Error(w.model.t, r.Check())
	case w.oneIn(5) || r.Ledger == from.id || r.Ledger == from.line:
		from.ledger.Send(user, app.PayAsset.With(app.AssetPayment{To: r.To, Asset: r.Asset, Amount: r.Amount}))
	default:
		from.ledger.Send(user, app.SendTransfer.With(r))
	}
}

// settle moves every ledger to the newest rules and gives each retired one a successor. After that no
// transfer may be in flight, and no fees may be left on a consumer.
func (w *world) settle() {
	m := w.model
	for quiet, steps := 0, 0; quiet < 25; quiet, steps = quiet+1, steps+1 {
		require.Less(m.t, steps, 300, "the network does not come to rest")
		for _, e := range m.launched() {
			if e.ledger.MoveTo = chain.NewestRules; e.successor == nil && m.state(e) != provider.StateRunning {
				if quiet = 0; m.state(e) == provider.StateRetired && steps%3 == 2 {
					w.takeOver(e)
				}
			}
		}
		w.approve()
		w.step()
	}
	for _, j := range m.journeys {
		require.NotEqual(m.t, transfer.InFlight, j.status, "%+v", j)
	}
	for _, e := range m.launched()[1:] {
		for at, amount := range e.purses {
			require.False(m.t, e.successor == nil && at.account == chain.FeePool && amount > 0, "%v keeps %d of asset %d in its fee pool", e, amount, at.asset)
		}
	}
	w.outsider.checkAll()
}
