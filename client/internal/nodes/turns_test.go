package nodes

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/sleep"
)

// A lateNode answers for its status once its name has been looked up, which begins at the first call.
type lateNode struct {
	harborv1.LedgerServiceClient
	lookup time.Duration
	began  time.Time
}

func (n *lateNode) GetStatus(ctx context.Context, _ *harborv1.GetStatusRequest) (*harborv1.GetStatusResponse, error) {
	if n.began.IsZero() {
		n.began = time.Now()
	}
	if !sleep.For(ctx, time.Until(n.began.Add(n.lookup))) {
		return nil, ctx.Err()
	}
	settings := chain.DevnetSettings()
	return &harborv1.GetStatusResponse{
		Network: chain.Hash{}.String(), State: api.StateHalted, Node: new(harborv1.NodeStatus),
		Terms: api.Terms(chain.Terms{Application: "provider", Version: 1}), Settings: api.Settings(&settings),
	}, nil
}

// A sending is how a node serves a file: parts of some size, one each interval.
type sending struct {
	part  int
	every time.Duration
}

// fetchFrom returns the index of the node from which a file came within some time.
func fetchFrom(t *testing.T, size int, within, lookup time.Duration, nodes ...sending) (from int) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pool{Config: Config{Patience: patience}}
		index, listed := map[*Node]int{}, new(Roster)
		p.roster.Store(listed)
		for i := range nodes {
			service := &lateNode{lookup: lookup}
			listed.Nodes = append(listed.Nodes, &Node{Service: func() harborv1.LedgerServiceClient { return service }})
			index[listed.Nodes[i]] = i
		}
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		var first sync.Once
		require.NoError(t, p.InTurn(ctx, 1, func(ctx context.Context, n *Node, moved func(int)) error {
			sends := nodes[index[n]]
			for sent := 0; sent < size; sent += sends.part {
				if !sleep.For(ctx, sends.every) {
					return ctx.Err()
				}
				moved(sends.part)
			}
			first.Do(func() { from = index[n] })
			return nil
		}))
	})
	return from
}

var promptly = sending{api.FilePartBytes, 10 * time.Millisecond}

func TestATransferMovesOnFromNodesThatTrickle(t *testing.T) {
	require.Equal(t, 2, fetchFrom(t, 64<<20, 5*time.Minute, 0, sending{1, time.Second}, sending{api.FilePartBytes, 50 * time.Second}, promptly))
}

func TestATransferStillEndsOverAThinLink(t *testing.T) {
	thin := sending{api.FilePartBytes, 20 * time.Second}
	fetchFrom(t, 64<<20, 2*time.Hour, 0, thin)
	fetchFrom(t, 64<<20, 2*time.Hour, 0, thin, thin, thin, thin)
}

func TestATransferWaitsOutASlowLookupOfEveryName(t *testing.T) {
	for _, count := range []int{1, 2, 4, 150} {
		fetchFrom(t, 1, 20*time.Second, 5100*time.Millisecond, slices.Repeat([]sending{promptly}, count)...)
	}
}

// fetchFromBusy fetches a file from nodes of which only the last is up, and has no turn to give for some time.
func fetchFromBusy(t *testing.T, busyFor time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		p, listed := &Pool{Config: Config{Patience: patience}}, new(Roster)
		p.roster.Store(listed)
		for range 4 {
			listed.Nodes = append(listed.Nodes, &Node{Service: func() harborv1.LedgerServiceClient { return new(lateNode) }})
		}
		began := time.Now()
		err = p.InTurn(t.Context(), 1, func(_ context.Context, n *Node, _ func(int)) error {
			switch {
			case n != listed.Nodes[3]:
				return connect.NewError(connect.CodeUnavailable, errors.New("connection refused"))
			case time.Since(began) < busyFor:
				return connect.NewWireError(connect.CodeResourceExhausted, errors.New("busy"))
			}
			return nil
		})
	})
	return err
}

func TestADownloadWaitsItsTurnAtABusyNodeForAsLongAsAnyCall(t *testing.T) {
	require.NoError(t, fetchFromBusy(t, patience-time.Second))
	require.ErrorContains(t, fetchFromBusy(t, patience+time.Second), "busy")
}
