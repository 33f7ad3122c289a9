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
	"harbor/internal/knownbug"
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

// A launch that takes the slot ends the old node, as a hold does here. Filling every slot would take 60 more nodes.
func TestAValidatorThatComesBackAfterTheOldNodesAreGoneLearnsThatTheLedgerIsClosed(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 2 --consumers 1"+briefPeriods)
	stays, returns := devnet.Control(sh.home, "v0"), devnet.Control(sh.home, "v1")
	// This makes v0 a quorum.
	staked := sh.json("stake delegate --from alice --validator v0 --amount 9000000")["height"].(float64)
	sh.await("quill has the update", func() bool {
		status, err := stays.Status(t.Context())
		require.NoError(t, err)
		report := status.Nodes[1].Report
		return report != nil && report.ProviderHeight >= uint64(staked)
	})
	sh.run("pay --ledger quill --from alice --to bob --amount 1")
	require.NoError(t, returns.Hold(t.Context(), "quill"))
	sh.run("consumer retire quill --from v0")
	sh.await("quill is retired", func() bool { return sh.json("consumer show quill")["state"] == "retired" })
	isFinalAt := func(validator string) bool {
		operator := shell{t, devnet.ValidatorHome(sh.home, validator)}
		out, _, err := operator.try("--json consumer export 1 --out", filepath.Join(t.TempDir(), "state"))
		return err == nil && sh.parse(out)["final"] == true
	}
	sh.await("v0 has closed quill", func() bool { return isFinalAt("v0") })

	require.NoError(t, stays.Hold(t.Context(), "quill"))
	require.NoError(t, returns.Release(t.Context(), "quill"))
	isFinal := isFinalAt("v1")
	knownbug.Expect(t, "slot-taken-before-closing", func(t require.TestingT) { require.True(t, isFinal) })
}
