package usertest

import (
	"path/filepath"
	"testing"
)

func TestASecondTakeOverRefusesTheFirstLedgersExport(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	const launch, force = "consumer launch quill --app payments --from alice --wait 0 --state ", "consumer approve quill --takes-over quill --force --state "
	sh.run("consumer export quill --out", first)
	sh.run("pay --ledger quill --from alice --to bob --amount 5")
	sh.retireUnclosed()
	sh.run(launch + first)
	sh.vote(force + first)
	sh.awaitRunning("quill")
	sh.run("pay --ledger quill --from alice --to bob --amount 6")
	sh.run("consumer export quill --out", second)
	sh.run("pay --ledger quill --from alice --to bob --amount 7")
	sh.await("the provider has read a block of it", func() bool { return sh.json("consumer show quill")["reported_height"] != 0.0 })
	sh.awaitNode("v2", "2")
	sh.awaitNode("v3", "2")
	sh.retireUnclosed()

	const cause = "not an export of quill (id 2)"
	sh.refuse(cause, launch+first)
	sh.run(launch + second)
	sh.refuse(cause, force+first+" --from v0")
	sh.run(force + second + " --from v0")
}
