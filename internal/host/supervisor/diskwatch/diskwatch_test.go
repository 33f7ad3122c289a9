package diskwatch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const gigabyte = 1_000_000_000

func TestTheWarningComesAWeekBeforeTheDiskIsFull(t *testing.T) {
	var trend spaceTrend
	for hoursLeft := int64(400); hoursLeft >= 168; hoursLeft-- {
		require.Empty(t, trend.add(hoursLeft*10*gigabyte))
	}
	require.Contains(t, trend.add(1670*gigabyte), "in about 167 hours")
	require.Len(t, trend, spaceSamples)
	require.Empty(t, trend.add(5000*gigabyte), "pruning has made room")
}

func TestADiskThatHoldsSteadyIsMentionedOnlyWhenNearlyFull(t *testing.T) {
	var trend spaceTrend
	for hour := range int64(100) {
		require.Empty(t, trend.add(30*gigabyte-hour%2*gigabyte/10))
	}
	require.Contains(t, new(spaceTrend).add(gigabyte/2), "NEARLY FULL")
}
