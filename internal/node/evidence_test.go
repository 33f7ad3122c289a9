package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestEvidenceThatANodeHasKeptGoesToItsRelaysAfterARestart(t *testing.T) {
	network := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
	network.Run(3 * chain.Second)
	seen := []*chain.Evidence{network.Consumer("quill").DoubleSign("v2", 2).Evidence}
	n := startAlone(t, func(c *Config) { require.NoError(t, (&Node{config: *c}).writeEvidence(seen)) })
	require.Equal(t, seen, n.Service().Evidence())
}
