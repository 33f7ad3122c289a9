package provider_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/ledger/ledgertest"
)

// foundedRun returns a provider of one validator, and a way to run that one's operations on it.
func foundedRun(t *testing.T) (*app.Run, *app.Context, *chain.Genesis, func(chain.Operation) error) {
	f := founding(1)
	store := fundedStore(t, f)
	genesis, err := provider.Found(store, f)
	require.NoError(t, err)
	run := app.NewRun(store)
	c := run.Context(app.Namespace, app.Moment{Rules: chain.NewestRules})
	c.Sender = ledgertest.Address("v0")
	return run, c, genesis, func(operation chain.Operation) error {
		step, err := provider.Application.Operation(operation.Kind).Decode(operation.Body)
		require.NoError(t, err)
		_, err = run.Try(app.TxWork, func() error { return step.Apply(c) })
		return err
	}
}

const mostCurrencies = ledgers.UncountedIDs + ledgers.MaxCounted

func TestANetworkLaunchesOnlySoManyCurrencies(t *testing.T) {
	_, c, genesis, apply := foundedRun(t)
	launch := func(id chain.LedgerID) error {
		// This frees every slot, as the ends of the earlier ledgers would.
		ledgers.Found(c, genesis.Terms)
		return apply(provider.Launch.With(provider.NewLedger{Name: fmt.Sprint("l", id), Terms: chain.Terms{Application: "payments", Version: 1}}))
	}
	for id := chain.LedgerID(1); id <= mostCurrencies; id++ {
		require.NoError(t, launch(id))
		r, err := ledgers.Get(c, id)
		require.NoError(t, err)
		require.NoError(t, r.Start(c))
	}
	require.ErrorIs(t, launch(mostCurrencies+1), provider.ErrNoRoom)
	c.Rules = chain.GuardedRules - 1
	require.NoError(t, launch(mostCurrencies+1), "old blocks must replay")
}

// The margin is for pending launches, and for those from before the count.
func TestAClaimCanReadMoreCurrenciesThanANetworkLaunches(t *testing.T) {
	run, c, genesis, apply := foundedRun(t)
	set, err := chain.NewSet(genesis.Validators)
	require.NoError(t, err)
	for range 3 {
		for asset := range chain.Asset(mostCurrencies + 1024) {
			run.Receive(c, chain.Transfer{Asset: asset + 1, To: chain.FeePool, Amount: 1}, func(int64) error { return nil })
		}
		rewards.Share(c, set, set)
		require.NoError(t, apply(claim()))
	}
}
