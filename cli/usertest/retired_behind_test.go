package usertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/signed"
	"harbor/internal/host/supervisor"
)

// replaceSigners rotates the keys of v0 to v2, and waits until the old ones have long had nothing to lose.
func (sh shell) replaceSigners() {
	var rotated float64
	for i := range 3 {
		rotated = sh.json("validator rotate-key --home", string(devnet.ValidatorHome(sh.home, devnet.Name(i))))["height"].(float64)
	}
	sh.await("the old keys are no longer liable", func() bool {
		return sh.json("query --ledger provider overview")["answer"].(map[string]any)["horizon"].(float64) > rotated+12
	})
}

// report returns what a validator's node of quill says of itself, which is nothing while it is down.
func (sh shell) report(validator string) supervisor.Report {
	status, err := devnet.Control(sh.home, validator).Status(sh.Context())
	require.NoError(sh, err)
	for _, node := range status.Nodes {
		if node.Ledger == "quill" && node.Report != nil {
			return *node.Report
		}
	}
	return supervisor.Report{}
}

// payPastV3 makes payments, holds v3 before the last two, and returns the height of the last. The provider reads
// nothing more, so nothing will prove the blocks that v3 misses.
func (sh shell) payPastV3() float64 {
	stop := sh.relayOnlyToQuill()
	defer stop()
	sh.run("pay --ledger quill --from alice --to bob --amount 1")
	sh.awaitBlockOf(sh.json("pay --ledger quill --from alice --to bob --amount 1"), "v3")
	require.NoError(sh, devnet.Control(sh.home, "v3").Hold(sh.Context(), "quill"))
	sh.run("pay --ledger quill --from alice --to bob --amount 1")
	return sh.awaitBlockOf(sh.json("pay --ledger quill --from alice --to bob --amount 7"), "v0", "v1", "v2")
}

// awaitBlockOf returns the height of a receipt of quill, once some validators have that block. A receipt shows only that one node has it.
func (sh shell) awaitBlockOf(receipt object, validators ...string) float64 {
	height := receipt["height"].(float64)
	for _, validator := range validators {
		sh.await(validator+" has the block", func() bool { return sh.report(validator).Height >= uint64(height) })
	}
	return height
}

func TestANodeThatLacksARetiredLedgersLastBlocksPassesNothingOffAsFinal(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set block_interval=300ms --set maturity_period=1s --set trust_period=12s --set unbonding_period=14s")
	sh.run("transfer send --ledger provider --to-ledger quill --from alice --to carol --amount 5 --wait")
	paid := uint64(sh.payPastV3())
	sh.haltBetweenBlocks()
	// Only v0 can close it, so neither a record of its end nor a third's closings prove the last blocks.
	require.NoError(t, devnet.Control(sh.home, "v2").Hold(t.Context(), "quill"))
	require.NoError(t, devnet.Control(sh.home, "v1").Hold(t.Context(), "quill"))
	require.NoError(t, os.RemoveAll(signed.Folder(devnet.ValidatorHome(sh.home, "v1"), 1)))
	require.NoError(t, devnet.Control(sh.home, "v1").Release(t.Context(), "quill"))
	sh.retire("quill")
	sh.replaceSigners()
	require.NoError(t, devnet.Control(sh.home, "v3").Release(t.Context(), "quill"))
	sh.await("v3 has heard its peers", func() bool { return sh.report("v3").NetworkHeight >= paid })
	require.Less(t, sh.report("v3").Height, paid)

	stale, behind := filepath.Join(t.TempDir(), "stale"), shell{t, devnet.ValidatorHome(sh.home, "v3")}
	require.Equal(t, false, behind.json("consumer export quill --out", stale)["final"])
	require.False(t, sh.report("v3").CaughtUp)
	require.True(t, sh.report("v0").CaughtUp)
	sh.run("consumer launch heir --app payments --from alice --wait 0 --state", stale)
	sh.refuse("could undo saved transactions", "consumer approve heir --takes-over quill --from v3")

	sh.await("v3 has noted that it is behind", func() bool {
		_, err := os.Stat(behind.home.Path(supervisor.DefaultData, "1-quill", "closings"))
		return err == nil
	})
	sh.control(supervisor.Control.Hold, "quill")
	require.Equal(t, false, behind.json("consumer export quill --out", stale)["final"], "silence confirms nothing")

	require.NoError(t, devnet.Control(sh.home, "v3").Release(t.Context(), "quill"))
	sh.await("v3 is back", func() bool { return sh.report("v3").Height > 0 })
	require.False(t, sh.report("v3").CaughtUp, "alone after a restart, it still knows that it is behind")

	// The last set has been paid, so its members close with their new keys. Their closings prove the blocks to v3.
	sh.control(supervisor.Control.Release, "quill")
	end := uint64(sh.awaitEnd("quill")["height"].(float64))
	require.GreaterOrEqual(t, end, paid)
	sh.await("v3 has the last block", func() bool { return sh.report("v3").Height == end })
	require.Equal(t, true, behind.json("consumer export quill --out", stale)["final"])
}
