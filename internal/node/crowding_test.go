package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCrowdingRisesAtOnceAndFadesSlowly(t *testing.T) {
	var m crowdMeter
	m.note(roomyUpTo)
	require.Zero(t, m.delay)
	m.note(roomyUpTo + 10)
	require.Equal(t, 2*time.Second, m.delay)
	m.note(0)
	require.Greater(t, m.delay, 1800*time.Millisecond)
	m.note(1000)
	require.Equal(t, longestDelay, m.delay)
	for range 120 {
		m.note(0)
	}
	require.Less(t, m.delay, 10*time.Millisecond)
}
