package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/knownbug"
)

func TestALedgerRunsNoArgumentsThatWereWrittenForAnotherForm(t *testing.T) {
	type meant struct{ Item, Price uint64 }
	var price uint64
	sell := app.NewOperation("sell", func(_ *app.Context, read struct{ Price, Item uint64 }) error {
		price = read.Price
		return nil
	})
	p := newPairRunning(t, chain.NewestRules, chain.StateTerms{}, &app.Application{Version: 1, Operations: []app.AnyOperation{sell}})
	p.block(p.sign(alice, app.NewOperation[meant]("sell", nil).With(meant{Item: 7, Price: 500})))
	knownbug.Expect(t, "other-form-swaps-arguments", func(t require.TestingT) { require.NotEqualValues(t, 7, price) })
}
