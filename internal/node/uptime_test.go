package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUptimeCountsASleepAndNeverGoesBack(t *testing.T) {
	var s sleeps
	require.Equal(t, time.Minute, s.add(time.Minute, time.Minute+time.Millisecond))
	require.Equal(t, time.Minute+time.Hour, s.add(time.Minute, time.Minute+time.Millisecond+time.Hour))
	require.Equal(t, 2*time.Minute+time.Hour, s.add(2*time.Minute, 0), "the clock is set back")
	require.Equal(t, 2*time.Minute+2*time.Hour, s.add(2*time.Minute, time.Hour))
}
