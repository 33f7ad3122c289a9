package provider_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func assetRules(c *ledgertest.Config) { c.Rules = chain.AssetRules }

// floodTransfers has carol send count transfers of 1 in the next block of a ledger.
func floodTransfers(from *ledgertest.Ledger, count int, r app.Remittance) {
	r.Asset, r.Amount = from.ID(), 1
	for range count / chain.MaxOperations {
		from.Send("carol", slices.Repeat([]chain.Operation{app.SendTransfer.With(r)}, chain.MaxOperations)...)
	}
}

func (w *world) allWithdrawals() (all []provider.OwnedWithdrawal) {
	for request := new(provider.WithdrawalsRequest); request != nil; {
		page := ledgertest.Ask(w.Provider, provider.WithdrawalsQuery, *request)
		all, request = append(all, page.Withdrawals...), page.Next
	}
	return all
}

func TestAFloodOfTransfersDelaysNoPayoutOnceTheProviderHasMoved(t *testing.T) {
	w := newWorld(t, assetRules)
	w.Consumer("tessel").Stopped = true
	floodTransfers(w.Provider, 16, app.Remittance{Ledger: w.Consumer("tessel").ID(), To: ledgertest.Address("bob")})
	w.Do("v1", undelegate("v1", 777))
	w.Consumer("tessel").Stopped = false
	require.Len(t, w.allWithdrawals(), 1, "a transfer in the queue is no withdrawal")
	w.Run(95 * chain.Second)
	flood := func(blocks int) {
		for range blocks {
			for _, l := range w.Consumers {
				floodTransfers(l, 512, app.Remittance{Ledger: chain.ProviderID, To: ledgertest.Address("carol")})
			}
			floodTransfers(w.Provider, 512, app.Remittance{Ledger: 99, To: ledgertest.Address("carol")})
			w.Step()
		}
	}
	flood(12)
	require.Len(t, w.allWithdrawals(), 1, "version 2 must go on as it was released")
	w.Provider.MoveTo = chain.FairRules
	flood(1)
	require.Empty(t, w.allWithdrawals())
	require.EqualValues(t, ledgertest.Funds+777, w.Provider.Balance("v1"))
	w.Do("v1", undelegate("v1", 1))
	require.Less(t, w.allWithdrawals()[0].Latest.Since(w.Now), chain.Day, "the count that transfers spoiled is made afresh")
	w.Provider.Replay(func(height uint64) bool { return height%50 == 0 })
}

func TestALongPayoutQueueMovesOverSeveralBlocksAndKeepsItsOrder(t *testing.T) {
	const holders, rounds = 100, 90
	var names []string
	for i := range holders {
		names = append(names, fmt.Sprint("holder", i))
	}
	w := newWorld(t, assetRules, consumers(), func(c *ledgertest.Config) { c.Accounts = names })
	each := func(operation chain.Operation, count int) {
		for _, name := range names[:count] {
			w.Provider.Send(name, operation)
		}
		w.Step()
	}
	each(delegate("v0", 1000), holders)
	for round := range rounds {
		// One block is short, so that no move ends where a block does.
		each(undelegate("v0", 1), holders-max(0, 1-round))
	}
	want := w.allWithdrawals()
	w.Provider.MoveTo = chain.FairRules
	for range 4 {
		each(undelegate("v0", 1), 1)
		want = append(want, provider.OwnedWithdrawal{Account: ledgertest.Address(names[0]), Withdrawal: provider.Withdrawal{Height: w.height()}})
		require.True(t, slices.EqualFunc(want, w.allWithdrawals(), func(a, b provider.OwnedWithdrawal) bool {
			return a.Account == b.Account && a.Height == b.Height
		}))
	}
	left, _ := w.Provider.StateSize("a/q/")
	require.Zero(t, left)
	w.Run(2 * chain.Minute)
	require.Empty(t, w.allWithdrawals())
	require.EqualValues(t, ledgertest.Funds-1000+rounds, w.Provider.Balance(names[1]))
}
