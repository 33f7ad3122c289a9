package app_test

import (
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
