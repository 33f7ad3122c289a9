package usertest

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

// fillSlots takes all but one of the free slots, with ledgers whose first state nobody has, so that no node starts for them.
func (sh shell) fillSlots(validators []string) {
	c, err := sh.home.Connect(client.Options{})
	require.NoError(sh, err)
	defer func() { require.NoError(sh, c.Close()) }()
	send := func(from string, operations []chain.Operation) {
		key, err := sh.home.Key(from)
		require.NoError(sh, err)
		tx, err := c.Provider().Sign(sh.Context(), key, client.Draft{Operations: operations})
		require.NoError(sh, err)
		receipt, err := c.Provider().Send(sh.Context(), tx)
		require.NoError(sh, err)
		require.True(sh, receipt.Succeeded(), receipt.Failure)
	}
	var free []chain.LedgerID
	for id := chain.LedgerID(2); id <= chain.MaxLedgers-2; id++ {
		free = append(free, id)
	}
	for ids := range slices.Chunk(free, chain.MaxOperations) {
		var launches []chain.Operation
		for _, id := range ids {
			launch := provider.NewLedger{Name: fmt.Sprintf("idle%d", id), Terms: chain.Terms{Application: "absent", Version: 1}, FirstState: chain.Hash{1}, FirstStateBytes: 1}
			launches = append(launches, provider.Launch.With(launch))
		}
		send("alice", launches)
		for _, validator := range validators {
			var approvals []chain.Operation
			for _, id := range ids {
				approvals = append(approvals, provider.Approve.With(provider.Approval{Validator: validator, Ledger: id}))
			}
			send(validator, approvals)
		}
	}
}

func TestALedgerIsClosedThoughALaunchTakesItsSlotAsItRetires(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 2 --consumers 1 --set trust_period=8s --set maturity_period=4s")
	validators := []string{"v0", "v1"}
	sh.fillSlots(validators)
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
	for _, validator := range validators {
		sh.await("quill has ended", func() bool {
			status, err := devnet.Control(sh.home, validator).Status(t.Context())
			require.NoError(t, err)
			late = status.Nodes[1]
			return late.LedgerID != 1 || late.Report != nil && late.Report.Ended
		})
	}
	// One node is a moment late for the retirement, unless this test is later still. The export shows if it has been stopped.
	signal := func(signal syscall.Signal) {
		if late.LedgerID == 1 && late.PID != 0 {
			_ = syscall.Kill(late.PID, signal)
		}
	}
	signal(syscall.SIGSTOP)
	sh.await("quill is retired", func() bool {
		return object(sh.json("query ledgers --ledger provider")["answer"].(map[string]any)).named("ledgers", "quill")["state"] == "retired"
	})
	time.Sleep(time.Second)
	signal(syscall.SIGCONT)
	for _, validator := range validators {
		sh.await("second has the slot", func() bool {
			nodes, err := devnet.Control(sh.home, validator).Nodes(t.Context())
			require.NoError(t, err)
			return nodes[1].LedgerID != 1 && nodes[len(nodes)-1].Ledger == "second" && nodes[len(nodes)-1].PID != 0
		})
	}
	sh.await("second runs", func() bool {
		_, _, err := sh.try("balance alice --ledger second")
		return err == nil
	})
	for _, validator := range validators {
		operator := shell{t, devnet.ValidatorHome(sh.home, validator)}
		require.Equal(t, true, operator.json("consumer export quill --out", filepath.Join(t.TempDir(), "state"))["final"], validator)
	}
}

// A launch that takes the slot ends the old node, as a hold does here.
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
	require.True(t, isFinalAt("v1"))
}
