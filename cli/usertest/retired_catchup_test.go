package usertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
)

func TestANodeFetchesARetiredLedgersBlocksAfterItsSignersAreReplaced(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set block_interval=300ms --set maturity_period=4s --set trust_period=12s --set unbonding_period=14s")
	sh.run("pay --ledger quill --from alice --to bob --amount 1")
	require.NoError(t, devnet.Control(sh.home, "v3").Hold(t.Context(), "quill"))
	sh.run("pay --ledger quill --from alice --to bob --amount 7")
	sh.retire("quill")
	sh.replaceSigners()
	tip := sh.json(`query --ledger provider tip {"name":"quill"}`)["answer"].(map[string]any)["height"].(float64)
	require.NoError(t, devnet.Control(sh.home, "v3").Release(t.Context(), "quill"))
	sh.await("the node has reached the tip", func() bool { return sh.report("v3").Height == uint64(tip) })
}
