package nodes

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
)

type consumersNode struct{ harborv1.LedgerServiceClient }

func (consumersNode) GetStatus(context.Context, *harborv1.GetStatusRequest) (*harborv1.GetStatusResponse, error) {
	return &harborv1.GetStatusResponse{Network: chain.Hash{}.String(), LedgerId: 1}, nil
}

func TestAnExportWaitsBehindLongOnesButNotForEver(t *testing.T) {
	for othersTake, isServed := range map[time.Duration]bool{20 * time.Minute: true, 2 * time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			p, began := &Pool{Config: Config{Patience: patience, Domain: chain.Domain{Ledger: 1}}}, time.Now()
			p.roster.Store(&Roster{Nodes: []*Node{{Service: func() harborv1.LedgerServiceClient { return consumersNode{} }}}})
			err := p.InTurn(t.Context(), 1, func(context.Context, *Node, func(int)) error {
				if time.Since(began) < othersTake {
					return connect.NewWireError(connect.CodeResourceExhausted, errors.New(api.CallsAtOnce))
				}
				return nil
			})
			require.Equal(t, isServed, err == nil, err)
		})
	}
}
