package node

import (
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

func TestANodeWhoseSignerHasNoRecordDoesNotCloseARetiredLedger(t *testing.T) {
	n := startAlone(t, func(c *Config) {
		c.Retired = new(Retirement)
		c.signWith(t, aloneKey, false)
	})
	require.Never(t, func() bool { return len(n.Service().Status().Closings) > 0 }, 300*time.Millisecond, 10*time.Millisecond)
}
