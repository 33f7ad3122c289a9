package nodes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/internal/sockopt"
)

func TestACallOutlastsTwoSilentNameServers(t *testing.T) {
	t.Cleanup(func() { areLookupsSlow = sockopt.AreLookupsSlow })
	for _, isLookup := range []bool{true, false} {
		areLookupsSlow = func() bool { return isLookup }
		synctest.Test(t, func(t *testing.T) {
			p, late := &Pool{Config: Config{Patience: 10 * time.Second}}, &lateNode{lookup: 11 * time.Second, began: time.Now()}
			p.roster.Store(&Roster{Nodes: []*Node{{Service: func() harborv1.LedgerServiceClient { return late }}}})
			_, err := Ask(t.Context(), p, 0, func(ctx context.Context, n *Node) (*harborv1.GetStatusResponse, error) {
				return n.Service().GetStatus(ctx, nil)
			})
			require.Equal(t, isLookup, err == nil, "only a lookup earns more time")
		})
	}
}
