package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestEveryMintedUnitIsTheIssuersAndNoFrozenFundsMove(t *testing.T) {
	alice, bob, carol := ledgertest.Address("alice"), ledgertest.Address("bob"), ledgertest.Address("carol")
	r := found(t, ledgertest.Config{Consumers: []string{"quill"}, Fee: 1, Issues: map[string]app.Issue{"quill": {Issuer: alice, Cap: chain.MaxAmount}}})
	r.net.Run(5 * chain.Second)
	quill := r.net.Consumer("quill")
	quill.Send("alice", app.Mint.With(app.Minting{To: bob, Amount: 50}), app.Redeem.With(app.Redemption{Amount: 7}), app.Freeze.With(app.Freezing{Account: bob, Frozen: true}))
	quill.Send("carol", payments.Pay.With(payments.Payment{To: alice, Amount: 3}))
	r.net.Run(2 * chain.FeeInterval)
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	for _, forgery := range []struct {
		want     string
		was, now chain.Event
	}{
		{"the issuer did not sign", chain.Event{Kind: chain.EventTransfer, To: bob, Amount: 50}, chain.Event{Kind: chain.EventTransfer, To: bob, Amount: 51}},
		{"the issuer did not sign", chain.Event{Kind: chain.EventTransfer, From: carol, To: alice, Amount: 3}, chain.Event{Kind: chain.EventTransfer, To: alice, Amount: 3}},
		{"over its cap", chain.Event{Kind: chain.EventTransfer, To: bob, Amount: 50}, chain.Event{Kind: chain.EventTransfer, To: bob, Amount: chain.MaxAmount}},
		{"had stopped that", chain.Event{Kind: chain.EventTransfer, From: carol, To: alice, Amount: 3}, chain.Event{Kind: chain.EventTransfer, From: bob, To: alice, Amount: 3}},
	} {
		r.take(t)
		for _, b := range r.ledgers["quill"].all {
			for _, result := range b.results {
				for i := range result.Events {
					if result.Events[i] == forgery.was {
						result.Events[i] = forgery.now
					}
				}
			}
		}
		_, err := r.audit()
		require.ErrorContains(t, err, forgery.want)
	}
}

func TestAnOldFreezeOfAnApplicationsAccountEndsWithoutTheIssuer(t *testing.T) {
	r := found(t, ledgertest.Config{
		Consumers: []string{"quill"}, Rules: chain.ProvenRules, Application: lending.Application,
		Issues: map[string]app.Issue{"quill": {Issuer: ledgertest.Address("alice"), Cap: chain.MaxAmount}},
	})
	r.net.Run(5 * chain.Second)
	quill := r.net.Consumer("quill")
	quill.Send("alice", app.Freeze.With(app.Freezing{Account: lending.Pool, Frozen: true}))
	r.net.Run(2 * chain.Second)
	quill.MoveTo = chain.GuardedRules
	r.net.Run(2 * chain.Second)
	deposit := quill.Send("bob", lending.Deposit.With(lending.Sum{Amount: 5}))
	r.net.Run(2 * chain.Second)
	require.Empty(t, deposit.Failure)
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)
}
