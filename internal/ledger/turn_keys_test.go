package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestTheLimitOnKeysIsTheSameForEachQuickBlockAlsoAfterARestart(t *testing.T) {
	requireQuickBlocksTake(t, chain.ProvenRules, [3]int{6, 6, 6})
}

func TestFromVersionSixTheLimitOnKeysHoldsForAWholeTurn(t *testing.T) {
	requireQuickBlocksTake(t, chain.GuardedRules, [3]int{6, 0, 0})
}

func requireQuickBlocksTake(t *testing.T, rules uint32, txs [3]int) {
	read := app.NewOperation("read", func(c *app.Context, page uint32) error {
		for key := range uint32(3000) {
			blobs.Get(c, page*3000+key)
		}
		return nil
	})
	for _, restarts := range []bool{false, true} {
		n := ledgertest.New(t, ledgertest.Config{Rules: rules, Application: &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{read}}})
		launch := n.NewLedger("quick")
		launch.BlockGap = 100
		quick := n.LaunchAs(launch)
		quick.Head().Room.Size = chain.LargeStateBytes
		n.Run(3 * chain.Second)

		for block := range uint32(3) {
			for page := range uint32(8) {
				quick.Send("alice", read.With(8*block+page))
			}
			require.NoError(t, quick.MakeQuickBlock())
			if require.Len(t, quick.Last().Body.Txs, txs[block], "restarts: %t", restarts); restarts {
				quick.Restart()
			}
		}
	}
}
