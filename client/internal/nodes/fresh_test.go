package nodes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/sleep"
)

// askPastLaggard asks a node that lags at once, and then others that are current and take so long, in simulated time.
func askPastLaggard(t *testing.T, delays ...string) (isCurrent bool, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p, began := Config{Patience: 10 * time.Second}.At(append([]string{"0s"}, delays...)...), time.Now()
		p.Prefer(0)
		var err error
		isCurrent, err = AskFresh(t.Context(), p, 0, func(ctx context.Context, n *Node) (bool, error) {
			delay, _ := time.ParseDuration(n.URL)
			sleep.For(ctx, delay)
			return delay > 0, ctx.Err()
		}, func(isCurrent bool) (uint64, bool) { return map[bool]uint64{true: 1}[isCurrent], isCurrent })
		require.NoError(t, err)
		took = time.Since(began)
	})
	return isCurrent, took
}

func TestAnOldAnswerStandsOnlyIfNoOtherNodeAnswersWithinThePatience(t *testing.T) {
	for _, others := range [][]string{{"1s"}, {"9s"}, {"1h", "1h", "3s"}} {
		isCurrent, _ := askPastLaggard(t, others...)
		require.True(t, isCurrent, others)
	}
	isCurrent, took := askPastLaggard(t, "1h")
	require.False(t, isCurrent)
	require.Equal(t, 10*time.Second, took)
}
