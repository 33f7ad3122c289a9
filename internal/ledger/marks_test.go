package ledger_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
)

// attemptUnder moves a new ledger to some rules, and returns the failure of each saved transaction of an operation.
func attemptUnder(t *testing.T, rules uint32, declared app.AnyOperation, operation chain.Operation) (failures []string) {
	p := newPairOf(t, &app.Application{Name: "payments", Version: 2, Operations: []app.AnyOperation{declared}})
	built, err := p.leader.Build(p.offerRules(rules))
	require.NoError(t, err)
	executed, err := p.voter.Execute(built.Block)
	require.NoError(t, err)
	p.finalize(built, executed)
	for _, failure := range p.block(p.pay(alice, bob.Address(), 1, func(b *chain.TxBody) { b.Operations = []chain.Operation{operation} })) {
		failures = append(failures, failure)
	}
	return failures
}

func TestBlocksOfEarlierRulesKeepTheFundsThatALaterVersionFreed(t *testing.T) {
	payOwn := app.PayAsset.With(app.AssetPayment{To: bob.Address(), Asset: 1, Amount: 1})
	require.Equal(t, []string{""}, attemptUnder(t, chain.FairRules, payments.Pay.Since(2), payOwn))
	require.Equal(t, []string{"not_allowed"}, attemptUnder(t, chain.StrictRules, payments.Pay.Since(2), payOwn))
	require.Equal(t, []string{"not_allowed"}, attemptUnder(t, chain.FairRules, payments.Pay.Since(2).FreeingFundsSince(2), payOwn))
}

type neverValid struct{ Amount uint64 }

func (*neverValid) Check() error { return errors.New("never") }

func TestArgumentsBehindAPointerAreCheckedFromStrictRules(t *testing.T) {
	draw := app.NewOperation("draw", func(*app.Context, *neverValid) error { return nil })
	require.Equal(t, []string{""}, attemptUnder(t, chain.FairRules, draw, draw.With(&neverValid{})), "old blocks replay")
	require.Empty(t, attemptUnder(t, chain.StrictRules, draw, draw.With(&neverValid{})))
}
