package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestANodeThatHasClosedItsLedgerSignsNothingAfterARestart(t *testing.T) {
	var config Config
	startAlone(t, func(c *Config) { config = *c })
	config.Dir = t.TempDir()
	config.signWith(t, aloneKey, true)
	n, err := Start(config)
	require.NoError(t, err)
	require.Empty(t, n.Service().Status().Closings)
	n.Retire(new(Retirement))
	require.Eventually(t, func() bool { return len(n.Service().Status().Closings) > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, n.Close())

	untold, err := Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, untold.Close()) })
	untold.Retire(nil)
	require.True(t, untold.isRetired())
	require.False(t, untold.Service().Status().Signing)
}

func TestANodeSignsItsClosingAgainAfterARestart(t *testing.T) {
	var config Config
	startAlone(t, func(c *Config) { config = *c })
	config.Dir = t.TempDir()
	config.signWith(t, aloneKey, true)
	var closings [2][]chain.Closing
	for i := range closings {
		n, err := Start(config)
		require.NoError(t, err)
		n.Retire(new(Retirement))
		require.Eventually(t, func() bool { return len(n.Service().Status().Closings) > 0 }, time.Minute, time.Millisecond)
		closings[i] = n.Service().Status().Closings
		require.NoError(t, n.Close())
	}
	require.Equal(t, closings[0], closings[1])
}

func TestAClaimedBlockThatTheRecordedEndGivesUpKeepsNoReaderOut(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.Retired = new(Retirement) })
	n.claimedBefore.Store(1)
	require.False(t, n.isReadable())
	n.Retire(&Retirement{Reached: 1, Ended: true})
	require.False(t, n.isReadable())
	n.Retire(&Retirement{Ended: true})
	require.True(t, n.isReadable())
}
