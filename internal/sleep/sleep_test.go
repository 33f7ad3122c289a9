package sleep_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/sleep"
)

func TestASleepEndsWithItsSpanOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.True(t, sleep.For(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.False(t, sleep.For(ctx, time.Hour))
		require.Equal(t, time.Minute, time.Since(start))
		require.False(t, sleep.For(ctx, 0))
	})
}

func TestRingsMergeUntilTheyAreHeard(t *testing.T) {
	bell := sleep.NewBell()
	require.Empty(t, bell)
	bell.Ring()
	bell.Ring()
	<-bell
	require.Empty(t, bell)
}
