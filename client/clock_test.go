package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
)

func TestARefusalNamesTheUsersClockOnlyWhereThatIsTheCause(t *testing.T) {
	now := time.Now()
	explain := func(code string, lead time.Duration) string {
		return explainRefusal(&harborv1.Refusal{Code: code, Detail: "no"}, chain.TimeOf(now.Add(-lead)), now).Detail
	}
	require.Contains(t, explain(api.RefusedExpired, -90*time.Second), "clock is about 1m30s behind")
	require.Contains(t, explain(api.RefusedExpiryTooFar, time.Hour), "clock is about 1h0m0s ahead")
	require.Equal(t, "no", explain(api.RefusedExpired, time.Second))
	require.Equal(t, "no", explain(api.RefusedExpiryTooFar, time.Second))
	require.Equal(t, "no", explain(api.RefusedPoolFull, time.Hour))
}

func TestOnlyALedgerThatGrowsShowsAClocksLead(t *testing.T) {
	now := chain.TimeOf(time.Now()).Std()
	leadAfter := func(ages ...time.Duration) time.Duration {
		var lead clockLead
		for _, age := range ages {
			lead.observe(chain.TimeOf(now.Add(-age)), now)
		}
		return -lead.since(chain.TimeOf(now), now)
	}
	require.Equal(t, 30*time.Second, leadAfter(31*time.Second, 30*time.Second))
	require.Zero(t, leadAfter(30*time.Second, 30*time.Second), "it may have stopped")
	require.Zero(t, leadAfter(2*time.Hour, time.Hour), "a node may be doling out old blocks")
	require.Zero(t, leadAfter(time.Second, -time.Second))
}
