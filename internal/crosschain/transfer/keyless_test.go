package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

func TestNoUserCanPayAnAccountThatWouldKeepTheFunds(t *testing.T) {
	w := newWorld(t, 0)
	w.send(w.tessel, "alice", remit(w.quill, w.tessel.ID(), 100, ""))
	w.send(w.tessel, "alice", remit(w.Provider, w.tessel.ID(), 100, ""))
	w.Run(2 * chain.Second)
	for l, accounts := range map[*ledgertest.Ledger][]chain.Address{
		w.Provider: {provider.StakePool, provider.DepositPool, chain.Abroad}, w.quill: {provider.StakePool, provider.DepositPool, escrow, chain.Abroad},
	} {
		for _, to := range accounts {
			all := []*ledgertest.Sent{l.Send("bob", payments.Pay.With(payments.Payment{To: to, Amount: 1}))}
			// A node refuses the others for chain.Abroad before any block.
			for _, asset := range []chain.Asset{l.ID(), w.tessel.ID()} {
				if to != chain.Abroad {
					all = append(all, l.Send("bob", app.PayAsset.With(app.AssetPayment{To: to, Asset: asset, Amount: 1})))
				}
			}
			w.Step()
			for _, sent := range all {
				require.Equal(t, "account_has_no_key", sent.Failure, "%v on %d", to, l.ID())
			}
		}
	}
}

func TestATransferToAnAccountWithoutAKeyComesBackUnlessItIsPassedOn(t *testing.T) {
	w := newWorld(t, chain.AssetRules)
	w.Provider.MoveTo, w.tessel.MoveTo = chain.FairRules, chain.FairRules
	send := func(to *ledgertest.Ledger, account chain.Address, memo string) chain.Operation {
		return app.SendTransfer.With(app.Remittance{Ledger: to.ID(), To: account, Asset: w.quill.ID(), Amount: 5, Memo: memo})
	}
	// Quill is on version 2, so it lets all of them leave.
	toStake, toEscrow := w.send(w.quill, "alice", send(w.Provider, provider.StakePool, "")), w.send(w.quill, "alice", send(w.tessel, escrow, ""))
	passed := w.send(w.quill, "alice", send(w.tessel, escrow, "pass on"))
	w.Run(5 * chain.Second)
	for _, sent := range []chain.Transfer{toStake, toEscrow} {
		require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: "account_has_no_key"}, w.locate(sent))
	}
	require.Equal(t, transfer.Delivered, w.locate(passed).Status)
	require.EqualValues(t, 5, holds(w.tessel, "alice", w.quill.ID()))

	w.quill.MoveTo = chain.FairRules
	early := w.quill.Send("alice", send(w.Provider, provider.StakePool, ""))
	w.Step()
	require.Equal(t, "account_has_no_key", early.Failure)
}

func TestAnotherLedgersCurrencyInAConsumersFeePoolGoesToTheStakers(t *testing.T) {
	w := newWorld(t, chain.AssetRules)
	w.send(w.quill, "alice", app.SendTransfer.With(app.Remittance{Ledger: w.tessel.ID(), To: chain.FeePool, Asset: w.quill.ID(), Amount: 7000}))
	w.Run(chain.Minute)
	earned := func() []provider.Reward {
		return ledgertest.Ask(w.Provider, provider.RewardsQuery, provider.StakeRequest{Account: ledgertest.Address("v0")}).Rewards
	}
	require.Empty(t, earned(), "version 2 must go on as it was released")
	w.tessel.MoveTo = chain.FairRules
	w.Run(chain.Minute)
	require.Len(t, earned(), 1)
	require.InDelta(t, 1000, earned()[0].Amount, 1)
}
