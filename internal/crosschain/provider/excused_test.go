package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/validators"
)

// behindExcused opens penalties for downtime against v1 and v2 in one block, at provider height 5. That of v1 has so many
// excused proofs to take that v2's must wait for some blocks. Settle ends the present block.
func behindExcused(t *testing.T, blocks uint64, check func(c *app.Context, settle func())) {
	w := newWorld(t, consumers(), setting("downtime_slash", "1%"), setting("downtime_outcome", "jail"))
	w.Run(10 * chain.Second)
	settings := w.overview().Settings
	w.Provider.Rehearse(func(c *app.Context) {
		for i := range 1000*blocks + 1 {
			penalty.Excuse(c, validators.Get(c, "v1"), downtimeAt(6+i))
		}
		for _, name := range []string{"v1", "v2"} {
			penalty.Impose(c, validators.Get(c, name), downtimeAt(5), &settings)
		}
		check(c, func() {
			require.NoError(t, penalty.Settle(c))
			c.Height++
		})
	})
}

func downtimeAt(providerHeight uint64) *penalty.Proof {
	return &penalty.Proof{Offence: penalty.Downtime, ProviderHeight: providerHeight, Stake: 1000}
}

func TestTheHorizonWaitsForAnExcusedProofThatHasYetToJoin(t *testing.T) {
	behindExcused(t, 1, func(c *app.Context, settle func()) {
		v2 := validators.Get(c, "v2")
		penalty.Excuse(c, v2, downtimeAt(2))
		proven := func() uint64 {
			count, _ := new(penalty.Get(c, v2.DowntimePenalty)).Heights(c)
			return count
		}
		settle()
		require.EqualValues(t, 1, proven())
		require.LessOrEqual(t, penalty.HorizonLimit(&c.View), uint64(2))
		settle()
		require.EqualValues(t, 2, proven())
		require.EqualValues(t, 2, penalty.HorizonLimit(&c.View))
	})
}

func TestAValidatorStaysInJailUntilItsPenaltyHasLookedForExcusedProofs(t *testing.T) {
	behindExcused(t, 1+provider.SlashDelay, func(c *app.Context, settle func()) {
		for range 1 + provider.SlashDelay {
			settle()
		}
		require.True(t, penalty.Get(c, validators.Get(c, "v2").DowntimePenalty).Settled)
		require.ErrorIs(t, penalty.Unjail(c, validators.Get(c, "v2")), penalty.ErrUnsettled)
		settle()
		require.NoError(t, penalty.Unjail(c, validators.Get(c, "v2")))
	})
}

func TestAnExcusedReportIsKeptUntilTheHorizonPassesIt(t *testing.T) {
	w := newWorld(t, consumers("quill"), setting("downtime_slash", "1%"), setting("downtime_window", "10"))
	quill := w.Consumer("quill")
	trifle := w.offend()
	quill.Cut, quill.Absent = true, []string{"v1"}
	w.Run(12 * chain.Second)
	w.punish(trifle)
	quill.Cut = false
	w.follow()
	kept := func() int {
		entries, _ := w.Provider.StateSize(app.Namespace + "excuse")
		return entries
	}
	require.Positive(t, kept())
	w.RunUntil(5*chain.Minute, func() bool { return kept() == 0 })
	require.Positive(t, w.overview().Horizon)
}
