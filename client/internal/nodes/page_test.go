package nodes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/internal/sleep"
)

// A pager is a node that gives some blocks after a delay.
type pager struct {
	harborv1.LedgerServiceClient
	blocks int
	delay  time.Duration
}

func (p pager) GetBlocks(ctx context.Context, _ *harborv1.GetBlocksRequest) (*harborv1.GetBlocksResponse, error) {
	if !sleep.For(ctx, p.delay) {
		return nil, ctx.Err()
	}
	return &harborv1.GetBlocksResponse{Blocks: make([]*harborv1.EncodedBlock, p.blocks)}, nil
}

func TestAPartOfAPageDoesNotOutrunAWholeOne(t *testing.T) {
	const whole = api.MaxPageBlocks
	stingy, frozen := pager{blocks: 1}, pager{delay: time.Hour}
	for name, c := range map[string]struct {
		nodes    []pager
		checking time.Duration
		blocks   int
		within   time.Duration
	}{
		"that is slow to come":             {[]pager{{blocks: whole, delay: 9 * time.Second}, stingy}, 0, whole, patience},
		"that is slow to check":            {[]pager{{blocks: whole}, stingy, stingy}, 9 * time.Second, whole, patience},
		"behind a frozen node":             {[]pager{frozen, stingy, {blocks: whole}}, 0, whole, HedgeAfter},
		"but is taken if no other comes":   {[]pager{frozen, stingy}, 0, 1, patience},
		"and at once if no other is asked": {[]pager{stingy, frozen}, 0, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, listed := &Pool{Config: Config{Patience: patience}}, new(Roster)
				for _, n := range c.nodes {
					listed.Nodes = append(listed.Nodes, &Node{Service: func() harborv1.LedgerServiceClient { return n }})
				}
				p.roster.Store(listed)
				began := time.Now()
				blocks, err := AskPage(t.Context(), p, new(harborv1.GetBlocksRequest), func(ctx context.Context, page []*harborv1.EncodedBlock) (int, error) {
					sleep.For(ctx, c.checking*time.Duration(len(page))/whole)
					return len(page), nil
				}, func(int) bool { return true })
				require.NoError(t, err)
				require.Equal(t, c.blocks, blocks)
				require.LessOrEqual(t, time.Since(began), c.within, "the clock is simulated")
			})
		})
	}
}
