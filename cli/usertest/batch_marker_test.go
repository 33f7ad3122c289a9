package usertest

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/internal/host/home"
)

func TestARefusedRunOfAFinishedBatchLeavesItsPathFree(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	sh.newAccount("ann")
	sh.run("transfer send --ledger quill --to-ledger provider --from alice --to bob --amount 1 --wait")
	sh.retire("quill")
	state, path := filepath.Join(t.TempDir(), "state"), sh.file("ann,10\n")
	sh.run("consumer export quill --out", state)
	sh.refuse("must be launched first", "consumer approve quill --takes-over quill --from v0")
	sh.run("consumer launch heir --app payments --from alice --wait 0 --state", state)
	sh.vote("consumer approve heir --takes-over quill")
	sh.await("the successor runs", func() bool { return sh.status("heir")["state"] == "running" })

	sh.run("pay --ledger heir --from alice --batch", path)
	sh.refuse("has gone on to ledger 2", "pay --ledger 1 --from alice --batch", path)
	require.NoError(t, os.WriteFile(path, []byte("ann,11\n"), 0o600))
	sh.run("pay --ledger heir --from alice --batch", path)
	require.EqualValues(t, 21, sh.balance("ann", "heir"))
}

func TestARestoredHomePaysNoBatchAgain(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0")
	sh.run("keys new payee")
	const pay = "pay --ledger provider --from alice --memo january --batch"
	path := sh.file("payee,100\n")
	sh.run(pay, path)
	require.NoError(t, errors.Join(os.RemoveAll(sh.home.Path("batches")), os.RemoveAll(sh.home.Path("outlays"))))
	sh.refuse("has paid 1 of these rows", pay, path)
	require.EqualValues(t, 100, sh.json("balance payee --ledger provider")["balance"])
}

func TestTwoHomesThatPayOneBatchAtOncePayItOnce(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0")
	sh.run("keys new payee")
	other := shell{t, home.Home(t.TempDir())}
	network := filepath.Join(t.TempDir(), "network.json")
	sh.run("network export", network)
	other.run("network join", network)
	require.NoError(t, os.Symlink(sh.home.Path("keys"), other.home.Path("keys")))
	var paying sync.WaitGroup
	for _, payer := range []shell{sh, other} {
		path := payer.file("payee,100\npayee,100\n")
		paying.Go(func() {
			if _, failure, err := payer.try("pay --ledger provider --from alice --memo january --batch", path); err != nil {
				assert.Contains(t, failure, "of these rows with the same memo")
			}
		})
	}
	paying.Wait()
	require.EqualValues(t, 200, sh.json("balance payee --ledger provider")["balance"])
}
