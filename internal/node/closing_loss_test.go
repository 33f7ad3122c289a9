package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeDoesNotCloseBelowABlockThatTheProviderHasRead(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.Retired = &Retirement{Reached: 1} })
	require.Empty(t, n.Service().Status().Closings)
	n.Retire(new(Retirement))
	require.Eventually(t, func() bool { return len(n.Service().Status().Closings) > 0 }, time.Minute, time.Millisecond)
}

func TestANodeThatStartsEmptyOnARetiredLedgerCountsAsLost(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.Marker, c.Retired = filepath.Join(t.TempDir(), "ran"), new(Retirement) })
	require.Empty(t, n.Service().Status().Closings)
	require.True(t, LostDataSince(n.config.Dir, n.config.Marker, 1))
}
