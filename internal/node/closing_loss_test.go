package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeDoesNotCloseBelowABlockThatTheProviderHasRead(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.Retired = &Retirement{Reached: 1} })
	require.Nil(t, n.Service().Status().Closing)
	n.Retire(new(Retirement))
	require.Eventually(t, func() bool { return n.Service().Status().Closing != nil }, time.Minute, time.Millisecond)
}

func TestANodeThatStartsEmptyOnARetiredLedgerCountsAsLost(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.Marker, c.Retired = filepath.Join(t.TempDir(), "ran"), new(Retirement) })
	require.Nil(t, n.Service().Status().Closing)
	require.True(t, LostDataSince(n.config.Dir, n.config.Marker, 1))
}
