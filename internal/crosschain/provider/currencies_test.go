package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/knownbug"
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

func TestAClaimCanReadAnyNumberOfCurrencies(t *testing.T) {
	run, c, genesis, apply := foundedRun(t)
	set, err := chain.NewSet(genesis.Validators)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, err)
		for asset := range chain.Asset(9000) {
			run.Receive(c, chain.Transfer{Asset: asset + 1, To: chain.FeePool, Amount: 1}, func(int64) error { return nil })
		}
		rewards.Share(c, set, set)
		err = apply(claim())
	}
	knownbug.Expect(t, "claims-fail-with-many-currencies", func(t require.TestingT) { require.NoError(t, err) })
}
