package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestASearchFromADayCoversThatDayInEveryZone(t *testing.T) {
	var since chain.Time
	require.NoError(t, earliestInto(&since)("2027-01-31"))
	require.Equal(t, chain.TimeOf(time.Date(2027, 1, 31, 0, 0, 0, 0, time.FixedZone("Kiritimati", 14*3600))), since)
	require.NoError(t, earliestInto(&since)("2027-01-31T00:00:00Z"))
	require.Equal(t, chain.TimeOf(time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)), since)
}
