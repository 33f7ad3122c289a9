package supervisor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/sleep"
)

type lateNode struct {
	harborv1.LedgerServiceClient
	delay time.Duration
}

func (n *lateNode) GetStatus(ctx context.Context, _ *harborv1.GetStatusRequest) (*harborv1.GetStatusResponse, error) {
	sleep.For(ctx, n.delay)
	return &harborv1.GetStatusResponse{Network: chain.Hash{}.String()}, ctx.Err()
}

func TestALateNodeIsHeardAndAPausedOneIsWaitedForOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := new(lateNode)
		p := &process{api: node, otherHost: func() string { return "" }}
		for _, step := range []struct{ delay, waited time.Duration }{
			{5 * time.Second, 5 * time.Second},
			{time.Hour, pausedAfter},
			{time.Hour, askTimeout},
			{time.Millisecond, time.Millisecond},
			{5 * time.Second, 5 * time.Second},
		} {
			node.delay = step.delay
			began := time.Now()
			require.Equal(t, step.delay == step.waited, p.ask(t.Context()) != nil)
			require.Equal(t, step.waited, time.Since(began))
		}
	})
}
