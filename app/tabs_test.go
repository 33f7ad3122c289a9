package app_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

func TestEachOfManyOriginsFindsItsPartWhateverThoseBeforeItTook(t *testing.T) {
	const entry = 200
	terms := app.TabTerms{Limit: 16 << 20}
	run := app.NewRun(state.New().Draft())
	c := run.Context(app.Namespace, app.Moment{Rules: chain.WideRules})
	for origin := range chain.Asset(255) {
		var taken uint64
		for run.ChargeTab(c, origin, entry, terms) == nil {
			taken += entry
		}
		require.Greater(t, taken+entry, terms.Limit/2048)
	}
	require.LessOrEqual(t, app.OwedByAll(&c.View), terms.Limit/4)
}

func TestNoFreezeSlipsThroughAFullTableOfFingerprints(t *testing.T) {
	const usd, frozen = 7, 140_000
	draft := state.New().Draft()
	run := app.NewRun(draft).Serve(&app.Application{})
	c := run.Context(app.Namespace, app.Moment{Domain: chain.Domain{Ledger: 1}, Rules: chain.WideRules})
	account := func(i int) chain.Address { return chain.ReservedAddress(strconv.Itoa(i)) }
	arrival := func(i int) chain.Transfer {
		return chain.Transfer{Origin: usd, Asset: usd, From: account(-1), To: account(i), Amount: 1}
	}
	const holders = 100
	for i := range holders {
		run.Receive(c, arrival(frozen+i), func(int64) error { return nil })
	}
	for i := range frozen {
		run.HeedAhead(c, app.Forewarning{Ban: app.Ban{Asset: usd, Account: account(i)}, Number: uint64(i + 1)})
	}
	failures := map[string]int{}
	for i := range frozen {
		failures[app.FailureCode(app.PermitArrival(c, arrival(i)))]++
	}
	require.Equal(t, frozen, failures["account_frozen"]+failures["state_full"])
	require.NotZero(t, failures["state_full"], "some rows are full")
	for i := range holders {
		require.NoError(t, app.PermitArrival(c, arrival(frozen+i)))
	}
}
