package supervisor

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestOnlyAConsumerIsKeptDownForFillingTheDisk(t *testing.T) {
	starts := 0
	flooded := func(id chain.LedgerID) *runner {
		r := &runner{genesis: &chain.Genesis{Domain: chain.Domain{Ledger: id}}, log: slog.New(slog.DiscardHandler)}
		r.spawn = func([]chain.PublicKey) (*process, error) { starts++; return nil, errWaits }
		r.mindRoom(12<<20, func() int64 { return 0 })
		r.mindRoom(7<<20, func() int64 { return 5 << 20 })
		r.retryNow()
		return r
	}
	flooded(chain.ProviderID)
	require.Equal(t, 1, starts)

	r := flooded(1)
	require.Equal(t, 1, starts)
	var node Node
	r.state().describe(&node)
	require.Contains(t, node.Condition(), "add space")
	r.mindRoom(1<<30, nil)
	require.Equal(t, 2, starts, "room starts it")

	require.NoError(t, flooded(1).release())
	require.NoError(t, flooded(1).restart())
	require.Equal(t, 4, starts, "so does its operator")
}
