package app_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// Any issuer can send any ledger a freeze, so that must not slow the payments in that ledger's own currency.
func BenchmarkPaymentBesideAForeignFreeze(b *testing.B) {
	for name, freezes := range map[string]int{"none": 0, "one": 1} {
		b.Run(name, func(b *testing.B) {
			tree, accounts := state.New(), make([]chain.Address, 100_000)
			draft, at := tree.Draft(), app.Moment{Domain: chain.Domain{Ledger: 1}, Rules: chain.WideRules}
			for i := range accounts {
				accounts[i] = chain.ReservedAddress(strconv.Itoa(i))
				require.NoError(b, app.Fund(draft, accounts[i], 1_000_000))
			}
			run := app.NewRun(draft).Serve(&app.Application{})
			c := run.Context(app.Namespace, at)
			for range freezes {
				run.HeedAhead(c, app.Forewarning{Ban: app.Ban{Asset: 7, Account: accounts[0]}, Number: 1})
			}
			for b.Loop() {
				if err := c.Transfer(accounts[rand.IntN(len(accounts))], accounts[rand.IntN(len(accounts))], 1); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
