package usertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
	"harbor/internal/host/supervisor"
)

// lastPayment retires quill, and returns the id of a payment that no block holds and none has outlived.
func (sh shell) lastPayment() string {
	sh.retire("quill")
	return sh.json("pay --ledger quill --from alice --to bob --amount 2 --sign-only --expires-in 2s")["id"].(string)
}

func (sh shell) awaitFinal(id, status string) {
	sh.Helper()
	path := filepath.Join(sh.TempDir(), "state")
	sh.await("the export is final, and the payment "+status, func() bool {
		export, _, err := sh.try("--json consumer export quill --out", path)
		if err != nil || sh.parse(export)["final"] != true {
			return false
		}
		shown, _, _ := sh.try("--json tx show --ledger quill", id)
		return shown != "" && sh.parse(shown)["status"] == status
	})
}

// awaitEnd returns the provider's record of a retired ledger's end.
func (sh shell) awaitEnd(ledger string) (end object) {
	sh.await(ledger+" has ended", func() bool {
		end, _ = sh.json("query --ledger provider lineage", `{"name":"`+ledger+`"}`)["answer"].(map[string]any)["end"].(map[string]any)
		return end != nil
	})
	return end
}

// retireUnclosed retires quill while the nodes of v2 and v3 are down, so that too few can close it.
func (sh shell) retireUnclosed() {
	for _, validator := range []string{"v2", "v3"} {
		require.NoError(sh, devnet.Control(sh.home, validator).Hold(sh.Context(), "quill"))
	}
	sh.retire("quill")
}

// haltBetweenBlocks lets quill's lease run out, and leaves v2 and v3 held. If it lost its quorum during a round, v0 and v1
// could be left with a lock on the next block, and would then rightly never close it.
func (sh shell) haltBetweenBlocks() {
	require.NoError(sh, devnet.Control(sh.home, "v3").Hold(sh.Context(), "quill"))
	sh.control(supervisor.Control.PauseRelay, "quill")
	third := devnet.Control(sh.home, "v2")
	isUnlocked := func() bool { return !sh.isLocked("v0") && !sh.isLocked("v1") }
	// A block that was stamped within the lease may still be in its round. Then v2 must come back, and stay to finish it.
	sh.await("no lock is left", func() bool {
		require.NoError(sh, third.Release(sh.Context(), "quill"))
		sh.await("quill has halted", func() bool {
			v0, v1, v2 := sh.report("v0"), sh.report("v1"), sh.report("v2")
			return v0.Halted && v1.Halted && v2.Halted && v0.Height == v1.Height && v1.Height == v2.Height && isUnlocked()
		})
		require.NoError(sh, third.Hold(sh.Context(), "quill"))
		return isUnlocked()
	})
}

// isLocked reports whether a validator has a lock above its newest block of quill.
func (sh shell) isLocked(validator string) bool {
	newest := sh.report(validator).Height
	lock := signed.Inspect(devnet.ValidatorHome(sh.home, validator), 1).Lock
	return lock != nil && lock.Height > newest
}

// seeingOnly returns a user who reaches no node of quill but one validator's.
func (sh shell) seeingOnly(validator string) shell {
	user := shell{sh.T, home.Home(sh.TempDir())}
	profile, err := sh.home.Profile()
	require.NoError(sh, err)
	config, err := supervisor.LoadConfig(devnet.ValidatorHome(sh.home, validator))
	require.NoError(sh, err)
	profile.URLs = map[string][]string{"quill": {config.API.URL(1)}}
	require.NoError(sh, home.WriteJSON(user.home.Path("profile.json"), profile))
	return user
}

func TestOneNodeProvesThatARetiredLedgerIsClosedAlsoAloneAfterARestart(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	id, user := sh.lastPayment(), sh.seeingOnly("v0")
	user.awaitFinal(id, "expired")

	sh.control(supervisor.Control.Hold, "quill")
	require.NoError(t, devnet.Control(sh.home, "v0").Release(t.Context(), "quill"))
	user.awaitFinal(id, "expired")
	sh.refuse("refused (halted)", "pay --ledger quill --from alice --to bob --amount 1")
}

func TestALedgerThatLostItsQuorumAtAnyMomentIsClosedOnceItsValidatorsReturn(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods+" --set block_interval=30ms")
	sh.retireUnclosed()
	sh.control(supervisor.Control.Release, "quill")
	require.Equal(t, "closings", sh.awaitEnd("quill")["by"])
}

func TestAVoteEndsALedgerThatHasLostHalfItsValidators(t *testing.T) { endByVote(t, false) }

func TestAVoteEndsALedgerThatLostHalfItsValidatorsAtAnyMoment(t *testing.T) { endByVote(t, true) }

func endByVote(t *testing.T, mayBeInARound bool) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	sh.run("pay --ledger quill --from alice --to bob --amount 777")
	owed := sh.balance("bob", "quill")
	if !mayBeInARound {
		sh.haltBetweenBlocks()
	}
	sh.retireUnclosed()
	sh.control(supervisor.Control.ResumeRelay, "quill")
	id := sh.json("pay --ledger quill --from alice --to bob --amount 2 --sign-only --expires-in 2s")["id"].(string)
	last := sh.report("v0").Height
	hasVoted := func(validator string) bool {
		record := signed.Inspect(devnet.ValidatorHome(sh.home, validator), 1)
		return record.HasVoted(last+1) || sh.isLocked(validator)
	}
	sh.await("two have closed it, unless they have voted for a block that the others may hold", func() bool {
		return strings.Contains(sh.run("consumer show quill"), "v0, v1, at block") || mayBeInARound && (hasVoted("v0") || hasVoted("v1"))
	})
	sh.refuse("vote with --height", "consumer end quill --from v0")
	sh.refuse("vote with --height", fmt.Sprint("consumer end quill --from v0 --height ", last-1))

	sh.vote(fmt.Sprint("consumer end quill --force --height ", last))
	require.Subset(t, sh.awaitEnd("quill"), object{"height": float64(last), "by": "vote"})
	require.Contains(t, sh.run("consumer show quill"), fmt.Sprintf("at block %d, by a vote", last))
	sh.awaitFinal(id, "void")

	state := filepath.Join(t.TempDir(), "state")
	sh.control(supervisor.Control.Hold, "quill")
	require.Equal(t, true, sh.json("consumer export quill --out", state)["final"], "the provider's nodes serve the last state")
	sh.run("consumer launch heir --app payments --from alice --wait 0 --state", state)
	sh.vote("consumer approve heir --takes-over quill")
	sh.await("the successor runs", func() bool { return sh.status("heir")["state"] == "running" })
	require.Equal(t, owed, sh.balance("bob", "heir"))
}

func TestABlockThatAVoteGaveUpStaysUndoneWhenItsHoldersReturn(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	user, voter, bob := sh.joinedHome(), sh.joinedHome(), sh.json("keys show bob")["address"].(string)
	paid := uint64(sh.payPastV3())
	sh.await("the voter has seen the block that it gives up", func() bool { return voter.balance(bob, "quill") == sh.balance(bob, "quill") })
	sh.control(supervisor.Control.Hold, "quill")
	require.NoError(t, devnet.Control(sh.home, "v3").Release(t.Context(), "quill"))
	sh.retire("quill")
	last := sh.report("v3").Height
	require.Less(t, last, paid)
	for _, name := range []string{"v0", "v1", "v2"} {
		voter.run("keys import", name, sh.home.Path("keys", name+".key"))
	}
	voter.refuse("no state of quill is at hand", fmt.Sprint("consumer end quill --from v0 --height ", last))
	voter.vote(fmt.Sprint("consumer end quill --force --height ", last))
	for i := range 4 {
		sh.await("every supervisor has read the record", func() bool {
			record, _ := os.ReadFile(devnet.ValidatorHome(sh.home, devnet.Name(i)).Path("retired", "1.json"))
			return strings.Contains(string(record), `"end"`)
		})
	}
	kept := user.balance(bob, "quill")

	sh.control(supervisor.Control.Release, "quill")
	sh.await("v3 has heard of the later blocks", func() bool { return sh.report("v3").NetworkHeight > last && sh.report("v0").Height >= paid })
	sh.seeingOnly("v0").refuse("was undone", "balance --ledger quill", bob)
	require.Equal(t, kept, user.balance(bob, "quill"))
	require.Equal(t, last, sh.report("v3").Height)
}

func TestARetiredLedgerStaysClosedAfterItsValidatorsHaveDestroyedTheirKeys(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set block_interval=200ms --set maturity_period=1s --set trust_period=6s --set unbonding_period=8s")
	id := sh.lastPayment()
	sh.awaitFinal(id, "expired")
	sh.replaceSigners()
	// This node has run since before the rotations.
	sh.seeingOnly("v3").awaitFinal(id, "expired")
	for i := range 3 {
		operator := shell{t, devnet.ValidatorHome(sh.home, devnet.Name(i))}
		require.NoError(t, os.Remove(operator.home.Path("signing", "1.key")))
		operator.run("validator restart --ledger quill")
	}
	sh.awaitFinal(id, "expired")
	require.False(t, sh.report("v0").WrongKey)
}

func TestNoValidatorApprovesASuccessorOfALedgerThatIsNotClosed(t *testing.T) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	sh.run("transfer send --ledger provider --to-ledger quill --from alice --to carol --amount 5 --wait")
	launcher, standby := sh.joinedHome(), sh.joinedHome()
	paid := sh.payPastV3()
	sh.control(supervisor.Control.Hold, "quill")
	require.NoError(t, devnet.Control(sh.home, "v3").Release(t.Context(), "quill"))
	sh.retire("quill")
	sh.awaitLastStates("v3")

	hosts, err := ports.Choose(sh.home, 1)
	require.NoError(t, err)
	standby.run("keys import v0", sh.home.Path("keys", "v0.key"))
	standby.run(fmt.Sprintf("validator init v0 --address %v --api %v", hosts[0].Peer, hosts[0].API))
	stale := filepath.Join(t.TempDir(), "stale")
	require.Less(t, launcher.json("consumer export quill --out", stale)["height"], paid)
	sh.run("consumer launch heir --app payments --from alice --wait 0 --state", stale)
	const approve = "consumer approve heir --takes-over quill --from v0"
	launcher.run("keys import v0", sh.home.Path("keys", "v0.key"))
	attempts := map[string]*exec.Cmd{
		"failed over":               standby.command(approve),
		"failed over, with a file":  standby.command(approve+" --state", stale),
		"on another host":           launcher.command(approve),
		"another host, with a file": launcher.command(approve+" --state", stale),
		"behind, for all it knows":  shell{t, devnet.ValidatorHome(sh.home, "v3")}.command("consumer approve heir --takes-over quill --from v3"),
	}
	// Each waits for closings before it refuses.
	var waiting sync.WaitGroup
	for approver, attempt := range attempts {
		waiting.Go(func() {
			output, err := attempt.CombinedOutput()
			assert.Error(t, err, approver)
			assert.Contains(t, string(output), "could undo saved transactions", approver)
		})
	}
	waiting.Wait()
	standby.run(approve+" --force --state", stale)
}

func TestAnEndedLedgerKeepsItsValidatorsAndTheirKeysUntilTheyHaveClosedIt(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set block_interval=200ms --set trust_period=6s --set maturity_period=10m --set unbonding_period=1h")
	sh.vote("consumer retire quill")
	sh.await("quill has ended", func() bool { return sh.report("v2").Ended && sh.report("v3").Ended })

	rotator := shell{t, devnet.ValidatorHome(sh.home, "v2")}
	rotator.run("validator rotate-key")
	sh.await("the node is back", func() bool { return sh.report("v2").Ended })
	rotator.refuse("needs the old key", "validator rotate-key")
	require.NoError(t, os.Remove(rotator.home.Path("signing", "1.key")))
	require.NoError(t, devnet.Control(sh.home, "v2").KeepKeys(t.Context()))
	require.FileExists(t, rotator.home.Path("signing", "1.key"))
	rotator.run("validator rotate-key --force")
	require.FileExists(t, rotator.home.Path("signing", "3.key"))

	sh.run("validator leave v3")
	var nodes []supervisor.Node
	sh.await("the provider can do without v3", func() bool {
		status, err := devnet.Control(sh.home, "v3").Status(t.Context())
		require.NoError(t, err)
		nodes = status.Nodes
		return nodes[0].SafeToStop && nodes[1].Report != nil
	})
	require.False(t, nodes[1].SafeToStop)
	sh.refuse("safe to stop", "validator leave v3 --wait 100ms")
}
