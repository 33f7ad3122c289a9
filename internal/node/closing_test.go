package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeThatHasClosedItsLedgerSignsNothingAfterARestart(t *testing.T) {
	var config Config
	startAlone(t, func(c *Config) { config = *c })
	config.Dir = t.TempDir()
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
