package usertest

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestALedgerIsClosedThoughALaunchTakesItsSlotAsItRetires(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, fmt.Sprint("--validators 2 --set trust_period=8s --set maturity_period=4s --consumers ", chain.MaxLedgers-2))
	validators := []string{"v0", "v1"}
	// The other ledgers only fill the slots.
	var idle []string
	for id := 2; id <= chain.MaxLedgers-2; id++ {
		idle = append(idle, fmt.Sprint(id))
	}
	for _, validator := range validators {
		require.NoError(t, devnet.Control(sh.home, validator).Hold(t.Context(), idle...))
	}
	for _, name := range []string{"first", "second"} {
		// No validator approves such a limit unasked.
		sh.run("consumer launch --app payments --from alice --fund alice=5 --state-limit 5000 --wait 0", name)
	}
	for _, motion := range []string{"approve first", "approve second", "retire quill"} {
		for _, validator := range validators {
			sh.run("consumer "+motion+" --from", validator)
		}
	}
	var late supervisor.Node
	sh.await("quill has ended", func() bool {
		status, err := devnet.Control(sh.home, "v1").Status(t.Context())
		require.NoError(t, err)
		late = status.Nodes[1]
		return late.LedgerID != 1 || late.Report != nil && late.Report.Ended
	})
	// One node is a moment late for the retirement.
	require.NoError(t, syscall.Kill(late.PID, syscall.SIGSTOP))
	sh.await("second is launched", func() bool {
		return object(sh.json("query ledgers --ledger provider")["answer"].(map[string]any)).named("ledgers", "second")["state"] == "running"
	})
	time.Sleep(time.Second)
	_ = syscall.Kill(late.PID, syscall.SIGCONT) // If it has been stopped, the export shows that.
	sh.await("second has the slot", func() bool {
		_, _, err := sh.try("balance alice --ledger second")
		return err == nil
	})
	for _, validator := range validators {
		operator := shell{t, devnet.ValidatorHome(sh.home, validator)}
		require.Equal(t, true, operator.json("consumer export quill --out", filepath.Join(t.TempDir(), "state"))["final"], validator)
	}
}
