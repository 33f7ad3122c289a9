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
