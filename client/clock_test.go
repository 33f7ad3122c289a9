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
