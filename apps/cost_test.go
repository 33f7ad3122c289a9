// Package apps_test times the built-in applications side by side.
package apps_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/state"
)

const accounts, blockTxs = 1_000_000, 2000

func account(i int) (address chain.Address) {
	// An odd factor spreads the accounts over the tree, as hashed keys are.
	binary.BigEndian.PutUint64(address[:], uint64(i+1)*0x9e3779b97f4a7c15)
	return address
}

// BenchmarkBlock decodes, applies and hashes a block of 2,000 operations among a million accounts,
// each of which has an item or a loan where the application has those.
func BenchmarkBlock(b *testing.B) {
	pay := func(i int) chain.Operation { return payments.Pay.With(payments.Payment{To: account(i + 1), Amount: 1}) }
	b.Run("pay", func(b *testing.B) { timeBlocks(b, payments.Application, pay) })
	b.Run("give", func(b *testing.B) {
		timeBlocks(b, items.Application,
			func(i int) chain.Operation { return items.Give.With(items.Gift{Item: items.ID(i), To: account(i + 1)}) },
			func(i int) chain.Operation { return items.Mint.With(items.Minting{Item: items.ID(i)}) })
	})
	b.Run("borrow with interest", func(b *testing.B) {
		borrow := func(int) chain.Operation { return lending.Borrow.With(lending.Sum{Amount: 100}) }
		timeBlocks(b, lending.Application, borrow,
			func(int) chain.Operation { return lending.Deposit.With(lending.Sum{Amount: 500}) }, borrow)
	})
}

func timeBlocks(b *testing.B, application *app.Application, timed func(int) chain.Operation, setUp ...func(int) chain.Operation) {
	tree := state.New()
	apply := func(run *app.Run, time chain.Time, sender int, operation chain.Operation) {
		c := run.Context(app.Namespace, app.Moment{Time: time, Version: 1})
		c.Sender = account(sender)
		step, err := application.Operation(operation.Kind).Decode(operation.Body)
		if err == nil {
			_, err = run.Try(app.TxWork, func() error { return step.Apply(c) })
		}
		if run.TakeEvents(); err != nil {
			b.Fatal(err)
		}
	}
	first := tree.Draft()
	require.NoError(b, lending.SetTerms(first, lending.Terms{Limit: 50 * chain.Percent, Rate: 5 * chain.Percent, Treasury: account(0)}))
	for i := range accounts {
		require.NoError(b, app.Fund(first, account(i), 1000))
		for _, operation := range setUp {
			apply(app.NewRun(first), 0, i, operation(i))
		}
	}
	first.Commit()

	for b.Loop() {
		draft := tree.Draft()
		run, start := app.NewRun(draft), rand.IntN(accounts)
		for i := range blockTxs {
			sender := (start + i*(accounts/blockTxs)) % accounts
			apply(run, chain.Time(chain.Day), sender, timed(sender))
		}
		draft.Root()
		draft.Discard()
	}
}
