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

func (sh shell) supervisorOf(validator string) *supervisor.Status {
	status, err := devnet.Control(sh.home, validator).Status(sh.Context())
	require.NoError(sh, err)
	return status
}

func (sh shell) lastStatesOf(validator string) []string {
	paths, err := filepath.Glob(filepath.Join(devnet.ValidatorHome(sh.home, validator).States(), "*.last"))
	require.NoError(sh, err)
	return paths
}

func TestANewHostServesARetiredLedgerThatHasNeitherItsSlotNorItsProgram(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 2 --consumers 1"+briefPeriods)
	validators := []string{"v0", "v1"}
	paid := sh.json("pay --ledger quill --from alice --to bob --amount 777")["id"].(string)
	owed := sh.balance("bob", "quill")
	sh.fillSlots(validators)
	for _, validator := range validators {
		sh.run("consumer retire quill --from", validator)
	}
	last := uint64(sh.awaitEnd("quill")["height"].(float64))
	for _, name := range []string{"first", "second"} {
		_, application := devnet.Consumer(1)
		sh.run("consumer launch --from alice --fund alice=5 --app", application, name)
	}
	lodges := func(validator string) bool {
		lodgers := sh.supervisorOf(validator).Lodgers
		return len(lodgers) == 1 && lodgers[0].Report != nil && lodgers[0].Report.Height == last && len(sh.lastStatesOf(validator)) == 1
	}
	sh.await("quill has lost its slot, and runs on", func() bool { return lodges("v0") })

	sh.run("devnet down")
	host := devnet.ValidatorHome(sh.home, "v1")
	for _, path := range append(sh.lastStatesOf("v1"), host.GenesisPath(1), host.Path("retired"), host.Path(supervisor.DefaultData, "1-quill"), signed.Folder(host, 1)) {
		require.NoError(t, os.RemoveAll(path))
	}
	config, err := supervisor.LoadConfig(host)
	require.NoError(t, err)
	config.Programs = map[string]string{"payments": filepath.Join(t.TempDir(), "gone")}
	require.NoError(t, config.Save(host))
	// The devnet itself would wait for the ledgers that only fill slots.
	for _, validator := range validators {
		running := shell{t, devnet.ValidatorHome(sh.home, validator)}.command("validator run")
		running.Cancel = func() error { return running.Process.Signal(os.Interrupt) }
		require.NoError(t, running.Start())
		t.Cleanup(func() { _ = running.Wait() }) // It reports the end of the test.
		sh.await(validator+" runs", func() bool {
			_, err := devnet.Control(sh.home, validator).Nodes(t.Context())
			return err == nil
		})
	}
	sh.await("the new host has quill", func() bool { return lodges("v1") })
	user, bob := sh.seeingOnly("v1"), sh.json("keys show bob")["address"].(string)
	sh.await("the new host has the payment's block", func() bool {
		shown, _, err := user.try("--json tx show --ledger quill", paid)
		return err == nil && sh.parse(shown)["status"] == "succeeded"
	})
	require.Equal(t, owed, user.balance(bob, "quill"))

	shell{t, host}.run("validator moved --forget 1 --force")
	sh.await("the node whose record was changed runs again", func() bool { return lodges("v1") })
}

func TestALeaverStaysUntilAValidatorInTheSetHasARetiredLedger(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 2 --consumers 1"+briefPeriods)
	stayer := devnet.Control(sh.home, "v1")
	// This makes v0 a quorum.
	staked := sh.json("stake delegate --from alice --validator v0 --amount 9000000")["height"].(float64)
	sh.await("quill has the update", func() bool { return sh.report("v0").ProviderHeight >= uint64(staked) })
	require.NoError(t, stayer.Hold(t.Context(), "quill"))
	sh.run("pay --ledger quill --from alice --to bob --amount 1")
	sh.run("consumer retire quill --from v0")
	sh.awaitEnd("quill")
	sh.run("validator leave v0")
	sh.await("v0 may stop its node of the provider", func() bool { return sh.supervisorOf("v0").Nodes[0].SafeToStop })
	sh.await("v1 has fetched the last state", func() bool { return len(sh.lastStatesOf("v1")) == 1 })
	require.False(t, sh.supervisorOf("v0").Nodes[1].SafeToStop, "only v0 has the last blocks")

	require.NoError(t, stayer.Release(t.Context(), "quill"))
	sh.await("v0 may stop", func() bool { return sh.supervisorOf("v0").Nodes[1].SafeToStop })
}
