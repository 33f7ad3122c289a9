package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/light"
)

func TestANodeProvesThatItsLedgerRunsAndThenThatItHasStopped(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.Genesis.Rules = chain.NewestRules })
	prove := func() light.Standing {
		question := light.Question{Ledger: 1, Nonce: drawNonce()}
		proof, err := n.Service().ProveStanding(t.Context(), question.Nonce, time.Minute)
		require.NoError(t, err)
		question.Checkpoint, err = light.CheckpointOf(n.config.Genesis)
		require.NoError(t, err)
		standing, err := light.Decide(question, proof, question.Checkpoint.Set, question.Checkpoint.Set)
		require.NoError(t, err)
		head, _ := n.Service().Head()
		require.GreaterOrEqual(t, head.Height, standing.Height)
		return standing
	}
	// Callers that have left must not keep their places.
	gone, leave := context.WithCancel(t.Context())
	leave()
	for range 3000 {
		_, _ = n.Service().ProveStanding(gone, chain.Hash{}, time.Minute)
	}
	require.Equal(t, light.Running, prove().State)
	n.Retire(new(Retirement))
	// A block may have been under way.
	prove()
	require.Equal(t, light.Stopped, prove().State)
}
