package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPatienceGrowsByHalfAtMostAndReachesItsLimit(t *testing.T) {
	patience := BasePatience
	for _, want := range []string{"1.05s", "1.575s", "2.3625s", "3s", "3s"} {
		patience = NextPatience(patience, time.Minute)
		require.Equal(t, want, patience.String())
	}
}
