package usertest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/supervisor"
)

func TestFundsMoveBetweenLedgersAndOutliveOne(t *testing.T) {
	sh := startDevnet(t, "--consumers 2 --set block_interval=200ms --set trust_period=15s --set maturity_period=1s")
	held := func(account, ledger string) any { return sh.balance(account, ledger+" --asset quill") }
	const send = "transfer send --ledger quill --to-ledger tessel --from alice --to bob --amount 25"
	own := sh.balance("bob", "tessel")

	first := sh.json(send + " --wait --memo order-7")["id"].(string)
	shown := sh.json("transfer show " + first + " --ledger quill")
	require.Subset(t, shown, object{"status": "delivered", "asset": "quill", "to_ledger": "tessel", "amount": 25.0, "memo": "order-7"})
	require.Equal(t, own, sh.balance("bob", "tessel"))
	require.Contains(t, sh.run("balance bob --ledger tessel"), "also holds 25 quill")
	require.Contains(t, sh.run("events --ledger tessel --account bob"), "order-7")

	sh.run("pay --ledger tessel --asset quill --from bob --to carol --amount 5")
	sh.run("transfer send --ledger tessel --to-ledger provider --asset quill --from carol --to carol --amount 2 --wait")
	require.Equal(t, []any{20.0, 3.0, 2.0}, []any{held("bob", "tessel"), held("carol", "tessel"), held("carol", "provider")})

	sh.refuse("insufficient funds", "pay --ledger tessel --asset quill --from bob --to carol --amount 21")
	sh.refuse("no ledger", send+" --asset qill")
	sh.refuse("harbor pay", "transfer send --ledger quill --to-ledger quill --from alice --to bob --amount 1")
	sh.refuse("is unknown on tessel (id 2), which is not final", "transfer show "+first+" --ledger tessel")

	state := filepath.Join(t.TempDir(), "tessel.state")
	const launch = "consumer launch heir --app items --from alice --wait 0 --state "
	sh.run("consumer export tessel --out " + state)
	sh.refuse("--copy", launch+state)

	sh.control(supervisor.Control.Hold, "tessel")
	second := "transfer show " + sh.json(send)["id"].(string) + " --ledger quill"
	sh.await("the transfer waits for tessel", func() bool { return sh.json(second)["waiting_for"] == "tessel" })
	sh.control(supervisor.Control.Release, "tessel")
	sh.await("the transfer is delivered", func() bool { return sh.json(second)["status"] == "delivered" })

	sh.vote("consumer retire tessel")
	sh.await("tessel is retired", func() bool { return sh.json("consumer show tessel")["state"] == "retired" })
	sh.refuse("takes no transfers", send)
	sh.refuse("export the ledger again", launch+state)
	sh.run("consumer export tessel --out " + state)
	sh.run(launch + state)
	sh.refuse("--takes-over tessel", "consumer approve heir --from v0")
	sh.vote("consumer approve heir --takes-over tessel")
	sh.await("the successor answers", func() bool {
		_, _, err := sh.try("balance bob --ledger heir")
		return err == nil
	})
	sh.run("transfer send --ledger heir --to-ledger quill --asset quill --from bob --to bob --amount 45 --wait")
	require.Equal(t, 0.0, held("bob", "heir"))
}
