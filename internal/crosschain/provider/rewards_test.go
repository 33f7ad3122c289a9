package provider_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func fee(amount uint64) option { return func(c *ledgertest.Config) { c.Fee = amount } }

func claim(validators ...string) chain.Operation {
	return provider.Claim.With(provider.RewardClaim{Validators: validators})
}

func commission(validator string, rate chain.Fraction) chain.Operation {
	return provider.SetCommission.With(provider.CommissionChange{Validator: validator, Rate: rate})
}

// give pays into the provider's fee pool, as a fee would.
func give(amount uint64) chain.Operation {
	return payments.Pay.With(payments.Payment{To: chain.FeePool, Amount: amount})
}

func (w *world) earned(account, asset string) (amount uint64) {
	for request := (&provider.StakeRequest{Account: ledgertest.Address(account)}); request != nil; {
		page := ledgertest.Ask(w.Provider, provider.RewardsQuery, *request)
		for _, reward := range page.Rewards {
			if reward.Asset == asset {
				amount += reward.Amount
			}
		}
		request = page.Next
	}
	return amount
}

func (w *world) requireEarned(want map[string]uint64) {
	w.t.Helper()
	got := map[string]uint64{}
	for account := range want {
		got[account] = w.earned(account, chain.ProviderName)
	}
	require.Equal(w.t, want, got)
}

func TestAFeeIsSharedByPowerLessCommissionAndThenByDelegation(t *testing.T) {
	w := newWorld(t, stakes(1000, 1000, 100), setting("max_validators", "2"), fee(4000),
		delegation("alice", "v0", 1500), delegation("bob", "v0", 500), delegation("carol", "v2", 500))
	w.Do("carol", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1}))
	w.requireEarned(map[string]uint64{"alice": 1350, "bob": 450, "v0": 900 + 300, "v1": 1000, "v2": 0, "carol": 0})

	w.Do("alice", claim())
	require.EqualValues(t, ledgertest.Funds-4000+1350, w.Provider.Balance("alice"))
	w.requireEarned(map[string]uint64{"alice": 1350, "bob": 900})
}

func TestARewardIsPaidOnceAndItsFractionsAddUp(t *testing.T) {
	w := newWorld(t, stakes(1000), delegation("alice", "v0", 1000))
	for _, want := range []uint64{1, 1, 2, 1} {
		// Alice earns 1.35 each time.
		w.Do("bob", give(3))
		before := w.Provider.Balance("alice")
		w.Do("alice", claim("v0", "v0"))
		require.Equal(t, want, w.Provider.Balance("alice")-before)
		w.requireFails(provider.ErrNoRewards, "alice", claim())
	}
}

func TestStakeEarnsOnlyWhileItIsBondedToAValidatorInTheSet(t *testing.T) {
	w := newWorld(t, stakes(1000, 1000, 100), setting("max_validators", "2"), consumers())
	w.Do("bob", give(2000))
	w.Do("alice", delegate("v0", 500))
	w.requireEarned(map[string]uint64{"alice": 0})
	w.Do("bob", give(2500))
	w.Do("alice", redelegate("v0", "v2", 500))
	w.Do("bob", give(2000))
	w.requireEarned(map[string]uint64{"alice": 450, "v1": 3000, "v2": 0})

	// Now v2 takes the seat of v1.
	w.Do("alice", delegate("v2", 2400))
	w.Do("bob", give(4000))
	w.Do("alice", undelegate("v2", 2900))
	w.Run(2 * chain.Minute)
	w.Do("bob", give(2000))
	w.requireEarned(map[string]uint64{"alice": 450 + 2610, "v1": 4000, "v2": 390})
	w.Do("alice", claim())
	require.EqualValues(t, ledgertest.Funds+450+2610, w.Provider.Balance("alice"))
}

func TestASlashLeavesWhatWasEarnedAndLowersWhatIsEarnedNext(t *testing.T) {
	w := newWorld(t, stakes(1000, 1000), delegation("alice", "v1", 2000), setting("double_sign_slash", "50%"), consumers())
	w.Do("bob", give(4000))
	evidence := w.Provider.DoubleSign("v1", w.height())
	w.Do("alice", redelegate("v1", "v0", 2000))
	w.Provider.Offer(evidence)
	w.Run((provider.SlashDelay + 1) * chain.Second)
	w.Do("bob", give(2000))
	w.requireEarned(map[string]uint64{"alice": 1800 + 900, "v0": 1000 + 1100, "v1": 1200})
}

func TestFeesWaitWhileTheLastValidatorHasNoStake(t *testing.T) {
	w := newWorld(t, stakes(1000), setting("double_sign_slash", "100%"), consumers())
	w.Step()
	w.Provider.Offer(w.Provider.DoubleSign("v0", w.height()))
	w.Run((provider.SlashDelay + 1) * chain.Second)
	w.Do("bob", give(500))
	w.Do("alice", registration(w, "heir", "alice", 100))
	w.requireEarned(map[string]uint64{"v0": 0, "alice": 500})
}

func registration(w *world, name, operator string, stake uint64) chain.Operation {
	key := provider.ProveKey(ledgertest.SigningKey(name), w.Provider.Genesis.Network, name, ledgertest.Address(operator))
	return provider.Register.With(provider.Registration{Name: name, SigningKey: key, Address: name + ".example:7000", Stake: stake})
}

func TestACommissionFallsAtOnceAndRisesByAPointADay(t *testing.T) {
	w := newWorld(t, stakes(1000), delegation("alice", "v0", 1000), consumers())
	requireRate := func(rate chain.Fraction) {
		t.Helper()
		before := w.earned("alice", chain.ProviderName)
		w.Do("bob", give(2_000_000))
		require.EqualValues(t, chain.Whole-rate, w.earned("alice", chain.ProviderName)-before)
		require.Equal(t, rate, ledgertest.Ask(w.Provider, provider.CommissionsQuery, provider.ValidatorsRequest{}).Commissions[0].Rate)
	}
	requireRate(10 * chain.Percent)
	w.requireFails(provider.ErrNotOperator, "alice", commission("v0", 0))
	w.Do("v0", commission("v0", 2*chain.Percent))
	requireRate(2 * chain.Percent)

	// Neither time that has passed nor asking again and again makes it rise sooner.
	w.Now = w.Now.Add(30 * chain.Day)
	for _, rate := range []chain.Fraction{3 * chain.Percent, chain.Whole, 45_000} {
		w.Do("v0", commission("v0", rate))
	}
	for _, rate := range []chain.Fraction{2 * chain.Percent, 3 * chain.Percent, 4 * chain.Percent, 45_000, 45_000} {
		w.Now = w.Now.Add(chain.Day / 2)
		requireRate(rate)
		w.Now = w.Now.Add(chain.Day / 2)
	}
}

func TestTheLargestFeesOnTheSmallestStakeAreExact(t *testing.T) {
	const rich = chain.MaxAmount - 10*ledgertest.Funds
	w := newWorld(t, stakes(1), delegation("alice", "v0", rich), consumers())
	w.Do("alice", undelegate("v0", rich))
	w.Run(2 * chain.Minute)
	w.Do("alice", give(rich))
	// The same funds go round until the index of the seat has wrapped.
	for range 8 {
		w.requireEarned(map[string]uint64{"v0": rich})
		w.Do("v0", claim())
		w.Do("v0", give(rich))
	}
}

func TestAnAccountWithVeryManyValidatorsReadsPagesAndClaimsByName(t *testing.T) {
	w := newWorld(t, stakes(1000), setting("max_validators", "2"), consumers())
	w.Do("bob", give(1))
	for i := range 1300 {
		w.Provider.Send("alice", registration(w, fmt.Sprint("small", i), "alice", 1))
	}
	w.Step()
	w.Do("alice", registration(w, "late", "alice", 1000))
	w.Do("bob", delegate("late", 2000))
	w.Do("alice", undelegate("late", 1000))
	w.Run(2 * chain.Minute)
	w.Do("carol", give(3000))
	w.requireEarned(map[string]uint64{"alice": 200, "bob": 1800})
	w.Do("bob", claim())
	w.requireFails(app.ErrTooMuchWork, "alice", claim())
	w.Do("alice", claim("late"))
	w.requireEarned(map[string]uint64{"alice": 0, "bob": 0})
}

func TestStakeFromBeforeTheMoveEarnsFromTheMoveOn(t *testing.T) {
	w := newWorld(t, oldRules, stakes(1000), fee(2000), consumers())
	w.Do("alice", delegate("v0", 1000))
	require.EqualValues(t, ledgertest.Funds+2000, w.Provider.Balance("v0"), "the first rules pay the leader")
	w.Provider.MoveTo = chain.NewestRules
	w.Do("bob", payments.Pay.With(payments.Payment{To: ledgertest.Address("carol"), Amount: 1}))
	w.requireEarned(map[string]uint64{"alice": 900, "v0": 1100})
	w.Provider.Replay(func(uint64) bool { return true })
}

func TestWhatADivisionLeavesOverGoesWithTheNextFee(t *testing.T) {
	// A unit is 10^16 steps, which leaves 4 × 10^15 over.
	w := newWorld(t, stakes(6e15), consumers())
	for range 30 {
		w.Do("bob", give(1))
	}
	w.requireEarned(map[string]uint64{"v0": 30})
}
