package app_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/chain"
)

func TestEventsAloneAccountForEveryBalanceAndTheSupply(t *testing.T) {
	accounts := rapid.SampledFrom([]chain.Address{alice, bob, {3}, {}})
	amounts := rapid.OneOf(rapid.Uint64Max(20), rapid.Uint64Max(chain.MaxAmount), rapid.Uint64())
	rapid.Check(t, func(t *rapid.T) {
		f, supply := newFixture(), rapid.SampledFrom([]uint64{50, chain.MaxAmount}).Draw(t, "supply")
		require.NoError(t, app.Fund(f.store, alice, supply))
		model := map[chain.Address]uint64{alice: supply}
		for range 30 {
			from, to, amount := accounts.Draw(t, "from"), accounts.Draw(t, "to"), amounts.Draw(t, "amount")
			var err error
			possible := amount == 0 || amount <= model[from] && !to.IsZero()
			switch rapid.IntRange(0, 2).Draw(t, "kind") {
			case 0:
				err = f.Transfer(from, to, amount)
			case 1:
				err = f.run.PayFee(f.Context, from, to, amount)
			case 2:
				err, possible = f.Burn(from, amount), amount <= model[from]
			}
			require.Equal(t, possible, err == nil, "%v", err)

			for _, event := range f.run.TakeEvents() {
				if model[event.From] -= event.Amount; event.Kind == chain.EventBurn {
					supply -= event.Amount
				} else {
					model[event.To] += event.Amount
				}
			}
			require.Equal(t, model, maps.Collect(f.Balances(chain.Address{})))
			require.Equal(t, supply, f.Supply())
		}
	})
}

func TestPayingOneselfChangesNothing(t *testing.T) {
	f := newFundedFixture(t, 10)
	require.NoError(t, f.Transfer(alice, alice, 10))
	require.EqualValues(t, 10, f.Balance(alice))
	require.ErrorIs(t, f.Transfer(alice, alice, 11), app.ErrInsufficientFunds)
}

func TestAnEmptiedAccountIsStillKnown(t *testing.T) {
	f := newFundedFixture(t, 10)
	require.False(t, f.HasAccount(bob))
	require.NoError(t, f.Transfer(alice, bob, 10))
	require.True(t, f.HasAccount(alice))
	require.True(t, f.HasAccount(bob))
}

func TestBalancesResumeFromAnAddress(t *testing.T) {
	f := newFundedFixture(t, 10)
	require.NoError(t, f.Transfer(alice, bob, 4))
	require.Equal(t, map[chain.Address]uint64{bob: 4}, maps.Collect(f.Balances(bob)))
}

func TestFundingStopsAtTheLargestSupply(t *testing.T) {
	f := newFundedFixture(t, chain.MaxAmount-1)
	require.ErrorIs(t, app.Fund(f.store, bob, 2), app.ErrInvalid)
	require.ErrorIs(t, app.Fund(f.store, chain.Address{}, 1), app.ErrInvalid)
	require.NoError(t, app.Fund(f.store, alice, 1))
	require.Equal(t, chain.MaxAmount, f.Balance(alice))
	require.Equal(t, chain.MaxAmount, f.Supply())
}
