package devnet

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func topShare(o Options, top int) float64 {
	var held, total uint64
	for i := range o.Validators {
		if total += o.Stake(i); i < top {
			held = total
		}
	}
	return float64(held) / float64(total)
}

func TestUnevenStakeGivesTheTopTwentyAboutSixtyPercent(t *testing.T) {
	require.InDelta(t, 0.60, topShare(Options{Validators: 150, Uneven: true}, 20), 0.01)
}

func TestNoUnevenValidatorCanStopTheNetworkOrLoseItsSeatToAStandby(t *testing.T) {
	for n := 4; n <= 256; n++ {
		o := Options{Validators: n, Standby: 1, Uneven: true}
		require.Less(t, topShare(o, 1), 1.0/3, n)
		require.Greater(t, o.Stake(n-1), o.Stake(n), n)
	}
}

func TestDelegationsFollowTheSpreadOfStake(t *testing.T) {
	o := Options{Validators: 2, Standby: 1, Delegations: 10}
	require.Equal(t, []int{0, 0, 0, 0, 1, 1, 1, 1, 2, 2}, o.Backed())
	o = Options{Validators: 256, Standby: maxStandby, Uneven: true, Delegations: MaxDelegations}
	require.Len(t, o.Backed(), MaxDelegations)
}

func TestStandbysCloseTheSet(t *testing.T) {
	o := DefaultOptions()
	require.EqualValues(t, 150, o.settings().MaxValidators)
	o.Standby = 2
	require.EqualValues(t, 4, o.settings().MaxValidators)
}

func TestADevnetTooLargeForItsMachineIsRefusedWithTheReason(t *testing.T) {
	o := DefaultOptions()
	o.Validators, o.Consumers = 150, 12
	require.NoError(t, o.fits(resources{100 << 30, 30_000, 1024}))
	require.ErrorContains(t, o.fits(resources{8 << 30, math.MaxUint64, 1024}), "GiB of memory")
	require.ErrorContains(t, o.fits(resources{100 << 30, 4096, 1024}), "threads")
	require.ErrorContains(t, o.fits(resources{100 << 30, 30_000, 256}), "open files")
	o.Accounts = MaxAccounts
	require.ErrorContains(t, o.fits(resources{128 << 30, 30_000, 1024}), "--accounts")
}
