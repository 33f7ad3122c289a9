package transfer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func remitTo(to *ledgertest.Ledger, account chain.Address, asset chain.Asset, amount uint64) chain.Operation {
	return app.SendTransfer.With(app.Remittance{Ledger: to.ID(), To: account, Asset: asset, Amount: amount})
}

func TestATabAccountTakesNothingThatItCouldNeverSpend(t *testing.T) {
	s := newStreet(t, 0, 0)
	tab := chain.TabAccount(s.tessel.ID())
	s.must(s.quill, "alice", remit(s.tessel, s.quill.ID(), 100, ""))
	require.Equal(t, "account_has_no_key", s.try(s.tessel, "alice", remitTo(s.quill, tab, s.tessel.ID(), 5)))
	s.must(s.Provider, "alice", remit(s.tessel, chain.ProviderID, 100, ""))
	require.Equal(t, "account_has_no_key", s.fateOf(s.tessel, "bob", remitTo(s.quill, tab, chain.ProviderID, 5)))
	require.Equal(t, "account_has_no_key", s.try(s.quill, "bob", payIn(s.usd.ID(), tab)))
	require.Equal(t, "account_has_no_key", s.try(s.tessel, "alice", payments.Pay.With(payments.Payment{To: tab, Amount: 5})), "a ledger has no tab with itself")

	require.Empty(t, s.fateOf(s.tessel, "bob", remitTo(s.quill, tab, s.quill.ID(), 5)))
	s.must(s.quill, "alice", payments.Pay.With(payments.Payment{To: tab, Amount: 5}))
	s.quill.Read(app.Namespace, func(v *app.View) { require.EqualValues(t, 10, v.Balance(tab)) })
}

// The state's own users hold more than a tab, so only their fees can keep that from filling.
func TestCustomersWhoSpendAThirdLedgersCurrencyEmptyTheTabThatItCameOn(t *testing.T) {
	s := newStreet(t, 0, 0)
	s.limit(s.quill, 1, 1000)
	s.fill(s.quill, mib/4)
	s.must(s.usd, "alice", allow(s.tessel.ID(), true))
	s.must(s.usd, "alice", remitTo(s.tessel, alice, s.usd.ID(), 10_000))
	const customers, rounds = 200, 8
	customer := func(i int) string { return fmt.Sprint("customer ", i) }
	for i := range customers {
		s.quill.Send("alice", payments.Pay.With(payments.Payment{To: ledgertest.Address(customer(i)), Amount: 1000}))
	}
	for range rounds {
		for i := range customers {
			s.tessel.Send("alice", remitTo(s.quill, ledgertest.Address(customer(i)), s.usd.ID(), 1))
		}
		s.Run(4 * chain.Second)
		for i := range customers {
			s.quill.Send(customer(i), payIn(s.usd.ID(), bob))
		}
		s.Step()
	}
	require.EqualValues(t, 700+customers*rounds, holds(s.quill, "bob", s.usd.ID()))

	require.Empty(t, s.fateOf(s.tessel, "alice", s.toStranger(s.quill, s.usd.ID(), 1)))
	s.retire(s.quill)
	requireExactSize(t, s.LaunchAs(s.NewSuccessor("heir", s.quill)))
}

func TestWhatAnApplicationKeepsOnlyForAWhileFillsNoTabOnAnEmptyLedger(t *testing.T) {
	s := newStreet(t, 0, 0)
	s.limit(s.quill, 1, 1000)
	for range 30 {
		order := s.send(s.tessel, "alice", remit(s.quill, s.tessel.ID(), 1, strings.Repeat("x", 60)))
		s.Run(4 * chain.Second)
		require.Empty(t, s.locate(order).Refusal)
		s.quill.Send("carol", tearUp.With(app.TransferID{Origin: order.Origin, Number: order.Number}))
	}
	repeat(s.tessel, 64, func() chain.Operation { return remit(s.quill, s.tessel.ID(), 1, strings.Repeat("x", 60)) })
	s.settle(s.quill)
	require.Less(t, s.quill.Head().Room.Size, uint64(mib/8), "what stays is still bounded")
}
