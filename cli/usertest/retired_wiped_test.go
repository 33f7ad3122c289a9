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

func TestNodesThatHaveLostTheirDataConfirmNoExportAndApproveNoSuccessor(t *testing.T) {
	t.Parallel()
	t.Run("with their records", func(t *testing.T) { retireAfterWipes(t, true) })
	t.Run("but not their records", func(t *testing.T) { retireAfterWipes(t, false) })
}

func retireAfterWipes(t *testing.T, losesRecord bool) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	sh.run("transfer send --ledger provider --to-ledger quill --from alice --to carol --amount 5 --wait")
	launcher := sh.joinedHome()
	paid := sh.payPastV3()
	sh.control(supervisor.Control.Hold, "quill")
	for _, wiped := range []string{"v0", "v1"} {
		require.NoError(t, os.RemoveAll(devnet.ValidatorHome(sh.home, wiped).Path(supervisor.DefaultData, "1-quill")))
		if losesRecord {
			require.NoError(t, os.RemoveAll(signed.Folder(devnet.ValidatorHome(sh.home, wiped), 1)))
		}
	}
	for _, validator := range []string{"v0", "v1", "v3"} {
		require.NoError(t, devnet.Control(sh.home, validator).Release(t.Context(), "quill"))
	}
	sh.retire("quill")
	sh.await("the wiped nodes have all that v3 has", func() bool {
		height := sh.report("v3").Height
		return height > 0 && sh.report("v0").Height == height && sh.report("v1").Height == height && sh.report("v0").CaughtUp == losesRecord
	})

	stale := filepath.Join(t.TempDir(), "stale")
	export := launcher.json("consumer export quill --out", stale)
	require.Less(t, export["height"], paid)
	require.Equal(t, false, export["final"])
	sh.run("consumer launch heir --app payments --from alice --wait 0 --state", stale)
	// The devnet's own home has seen the payment's block, so it would refuse for that reason.
	wiped := shell{t, devnet.ValidatorHome(sh.home, "v0")}
	wiped.refuse("could undo saved transactions", "consumer approve heir --takes-over quill --from v0")
	wiped.run("consumer approve heir --takes-over quill --from v0 --force --state", stale)
}
