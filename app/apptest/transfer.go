package apptest

import (
	"harbor/app"
	"harbor/chain"
)

// Own is the id of every test ledger, and so its own asset. Any other id stands for another ledger.
const Own chain.Asset = 1

// Arrive runs a block in which a transfer from another ledger arrives. If the result has an Err, the
// application has refused the transfer, and it is among Sent on its way back.
func (l *Ledger) Arrive(t chain.Transfer) Result {
	l.t.Helper()
	if err := (app.Remittance{To: t.To, Amount: t.Amount, Memo: t.Memo}).Check(); err != nil {
		l.t.Fatalf("no ledger could have sent that transfer: %v", err)
	}
	t.Destination, t.Refusal = Own, ""
	return l.receive(t)
}

// Return runs a block in which one of the transfers of Sent comes back, refused for a reason. The
// result's Err is that of OnReturn.
func (l *Ledger) Return(t chain.Transfer, reason *app.Failure) Result {
	l.t.Helper()
	t.Refusal = app.FailureCode(reason)
	return l.receive(t)
}

func (l *Ledger) receive(t chain.Transfer) Result {
	l.t.Helper()
	if t.Asset == Own && t.Amount > Ask(l, app.Balance, app.BalanceRequest{Account: chain.Abroad}) {
		l.t.Fatalf("no more of the ledger's own currency can arrive than it has sent")
	}
	l.arriving = &t
	defer func() { l.arriving = nil }()
	return l.advance(chain.Second, nil)[0]
}

func (l *Ledger) runArrival(run *app.Run) (result Result) {
	t := *l.arriving
	run.Receive(run.Context(app.Namespace, l.moment), t, func(int64) error {
		if reaction := l.application.Reaction(&t); reaction != nil {
			result.Work, result.Err = run.Try(app.ArrivalWork, func() error { return reaction(run.Context(app.Namespace, l.moment), t) })
		}
		return result.Err
	})
	result.Events = append(result.Events, run.TakeEvents()...)
	return result
}

// Sent returns the transfers that have left for other ledgers since the last call, in order.
func (l *Ledger) Sent() (sent []chain.Transfer) {
	draft := l.tree.Draft()
	run := app.NewRun(draft)
	c := run.Context(app.Namespace, l.moment)
	port := c.Port()
	for after := port.Confirmed; after < port.Sent; after++ {
		t, _ := c.Outgoing(after)
		sent = append(sent, t)
	}
	run.Confirm(c, port.Sent)
	draft.Commit()
	return sent
}

// AssetBalance returns what a named account holds of any asset.
func (l *Ledger) AssetBalance(name string, asset chain.Asset) uint64 {
	version := l.tree.Pin()
	defer version.Release()
	return app.NewView(version, app.Namespace, l.moment).AssetBalance(Address(name), asset)
}
