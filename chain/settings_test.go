package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A node sets 256 settings to check one transaction of votes, before it knows who signed it.
func TestChangingASettingDoesNoWorkForTheOthers(t *testing.T) {
	settings := new(Settings)
	require.LessOrEqual(t, testing.AllocsPerRun(100, func() { _ = settings.Set("downtime_slash", "1.5%") }), 4.0)
	require.Equal(t, Fraction(15_000), settings.DowntimeSlash)
}

func TestEveryFractionComesBackFromItsText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want, got := Fraction(rapid.Uint32Range(0, uint32(Whole)).Draw(t, "parts")), Fraction(0)
		require.NoError(t, got.UnmarshalText([]byte(want.String())))
		require.Equal(t, want, got)
	})
}

func TestCommandsRefuseSettingsThatLeaveNoTimeToRecover(t *testing.T) {
	before := DefaultSettings()
	before.MaturityPeriod = Second
	for change, complaint := range map[[2]string]string{
		{"trust_period", "21d"}: "must stop if it falls 1s behind", {"trust_period", "20d"}: "",
		{"retire_after", "11s"}: "no time to resume", {"retire_after", "2m"}: "",
	} {
		after := before
		require.NoError(t, after.Set(change[0], change[1]))
		require.NoError(t, after.CheckMargins(&before), "blocks with such a vote must replay")
		require.NoError(t, after.CheckSlack(&after), "a network that has them can vote on others")
		for _, earlier := range []*Settings{&before, {}} {
			if err := after.CheckSlack(earlier); complaint == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, complaint)
			}
		}
	}
	before.RetireAfter = 71 * Second
	slower := before
	slower.BlockInterval = 7 * Second
	require.ErrorContains(t, slower.CheckSlack(&before), "no time to resume")
}
