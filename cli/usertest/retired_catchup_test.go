package usertest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/knownbug"
)

func TestANodeFetchesARetiredLedgersBlocksAfterItsSignersAreReplaced(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set block_interval=300ms --set maturity_period=4s --set trust_period=6s --set unbonding_period=8s")
	sh.run("pay --ledger quill --from alice --to bob --amount 1")
	require.NoError(t, devnet.Control(sh.home, "v3").Hold(t.Context(), "quill"))
	sh.run("pay --ledger quill --from alice --to bob --amount 7")
	sh.retire("quill")
	var rotated float64
	for i := range 3 {
		rotated = sh.json("validator rotate-key --home", string(devnet.ValidatorHome(sh.home, devnet.Name(i))))["height"].(float64)
	}
	answer := func(query string) map[string]any {
		return sh.json("query --ledger provider " + query)["answer"].(map[string]any)
	}
	sh.await("the old keys are no longer liable", func() bool { return answer("overview")["horizon"].(float64) > rotated+12 })
	tip := answer(`tip {"name":"quill"}`)["height"]
	require.NoError(t, devnet.Control(sh.home, "v3").Release(t.Context(), "quill"))
	height := func() any {
		status := sh.json("validator status --home", string(devnet.ValidatorHome(sh.home, "v3")))
		for _, node := range status.list("nodes") {
			if report, answers := node["report"].(map[string]any); answers && node["ledger"] == "quill" {
				return report["height"]
			}
		}
		return nil
	}
	sh.await("the node answers", func() bool { return height() != nil })
	for deadline := time.Now().Add(10 * time.Second); height() != tip && time.Now().Before(deadline); {
		time.Sleep(250 * time.Millisecond)
	}
	reached := height()
	knownbug.Expect(t, "retired-node-ignores-tip", func(t require.TestingT) { require.Equal(t, tip, reached) })
}
