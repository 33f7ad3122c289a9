package usertest

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/supervisor"
)

func TestLaunchingAndChangingConsumers(t *testing.T) {
	t.Parallel()
	startDevnet(t, "--consumers 0").each(map[string]func(shell){
		"a hundred thousand funded accounts can pay at once": launchLarge,
		"a launch sets a loan's terms":                       launchLending,
		"a voted version takes over and old blocks replay":   upgradeByVote,
		"a launch that was cut short carries on":             resumeLaunch,
		"a full ledger refuses growth until its limit rises": fillLedger,
		"an approval is of the launch that was inspected":    approveInspected,
		"votes for one setting add up in any spelling":       changeSetting,
	})
}

func launchLarge(sh shell) {
	var table strings.Builder
	var account chain.Address
	table.WriteString("\ufeffAccount;Amount\r\nalice;1 000\r\n")
	for range 100_000 {
		rand.Read(account[:])
		fmt.Fprintf(&table, "%v;10\r\n", account)
	}
	const launch = "consumer launch airdrop --app payments --from alice --fund bob=5 --fee 1 --wait 90s --fund-file"
	sh.refuse("row 100003", launch, sh.file(table.String()+"carol;1.500\r\n"))
	sh.run("receipt verify", sh.file(sh.run(launch, sh.file(table.String()), "--json")))

	sh.run("pay --ledger airdrop --from alice --amount 5 --to " + account.String())
	require.EqualValues(sh, 15, sh.balance(account.String(), "airdrop"))
	require.EqualValues(sh, 994, sh.balance("alice", "airdrop"))
	require.EqualValues(sh, 1_001_005, sh.json("query supply --ledger airdrop")["answer"])
	require.Equal(sh, sh.status("provider")["validators"], sh.status("airdrop")["validators"])
}

func launchLending(sh shell) {
	sh.run("consumer launch credit --app lending --from carol --fund alice=1000 --fund bob=1000 --interest-rate 10% --loan-limit 80%")
	sh.run(`tx call deposit {"amount":1000} borrow {"amount":800} --ledger credit --from alice`)
	require.Contains(sh, sh.run("loan liquidate --ledger credit --from bob --borrower alice --amount 100"), "took 105")
	require.EqualValues(sh, 1, sh.balance("carol", "credit"), "the launcher gets the interest")
}

func upgradeByVote(sh shell) {
	const call = "tx call --ledger votes --from alice "
	total := func() any { return sh.json("query total --ledger votes")["answer"] }
	sh.run("consumer launch votes --app tally --version 1 --from alice")
	sh.run(call + "add 5")
	sh.refuse("application_panic", call+"add 13")
	sh.refuse(`no operation "reset"`, call+"reset {}")
	sh.refuse("crashes on this request", "query digits 0 --ledger votes")
	require.EqualValues(sh, 3, sh.json("query digits 100 --ledger votes")["answer"])

	require.Contains(sh, sh.run("consumer upgrade votes --version 2 --validator v3"), "25.0% of the power")
	require.Contains(sh, sh.run("settings show"), "consumer upgrade votes --version 2")
	sh.vote("consumer upgrade votes --version 2")
	require.Subset(sh, sh.json("consumer show votes")["terms"], object{"version": 2.0})
	sh.await("version 2 is in force", func() bool {
		_, _, err := sh.try(call + "reset {} add 5")
		return err == nil
	})
	require.EqualValues(sh, 10, total())

	sh.control(supervisor.Control.Hold, "votes")
	sh.control(supervisor.Control.Release, "votes")
	sh.await("it runs again", func() bool { return sh.status("votes")["state"] == "running" })
	sh.run(call + "add 1")
	require.EqualValues(sh, 12, total())
}

func resumeLaunch(sh shell) {
	const launch = "consumer launch later --app items --from bob --fund bob=9"
	sh.run("tx send", sh.file(sh.run(launch+" --sign-only")))
	require.Equal(sh, "launching", sh.status("later")["state"])
	require.Contains(sh, sh.run("consumer show later"), "nobody")
	sh.refuse("awaits its validators' approval", "balance bob --ledger later")
	sh.refuse("without a valid first state", "consumer approve later --from v0")
	sh.refuse("name_in_use", "consumer launch later --app payments --from carol")

	sh.refuse("later still awaits approval", launch+" --wait 1ns")
	sh.run("consumer approve later --from v0")
	sh.await("it runs", func() bool { return sh.status("later")["state"] == "running" })
	require.EqualValues(sh, 9, sh.balance("bob", "later"))
}

func fillLedger(sh shell) {
	var table strings.Builder
	var account chain.Address
	for range 12_000 {
		rand.Read(account[:])
		fmt.Fprintf(&table, "%v,1\n", account)
	}
	sh.run("consumer launch tight --app items --from alice --fund alice=100 --state-limit 1 --state-price 3 --fund-file", sh.file(table.String()))
	mint := "item mint --ledger tight --from alice --item 1"
	for i := range 12 {
		mint += fmt.Sprintf(" --attribute a%d=%s", i, strings.Repeat("x", 128))
	}
	sh.refuse("its validators can raise that", mint)
	require.Contains(sh, sh.run("status"), "tight: its state is at")
	sh.run("pay --ledger tight --from alice --amount 10 --to " + account.String())

	sh.run("consumer upgrade tight --state-limit 2 --from v3")
	require.Contains(sh, sh.run("settings show"), "consumer upgrade tight --state-limit 2")
	sh.vote("consumer upgrade tight --state-limit 2")
	sh.await("the limit rises", func() bool { return sh.json("consumer show tight")["state_limit_bytes"] == float64(2<<20) })
	sh.refuse("raise --max-fee", mint+" --max-fee 2")
	sh.run(mint)
	require.EqualValues(sh, 100-10-3-3, sh.balance("alice", "tight"), "the mint that failed paid for its size too")
}

// approveInspected asks for more than the default limit, which no supervisor approves by itself.
func approveInspected(sh shell) {
	const launch = "consumer launch wanted --app payments --state-limit 5000 --wait 0 "
	sh.run(launch + "--from alice --fund alice=1000")
	inspected := sh.json("consumer show wanted")["id"]
	sh.run(launch + "--from carol --fund carol=1000 --deposit 1")
	sh.refuse("may have replaced another launch", "consumer approve wanted --from v0")
	sh.refuse("inspect it afresh", fmt.Sprint("consumer approve wanted --from v0 --id ", inspected))
	stranger := sh.json("consumer show wanted")
	require.Empty(sh, stranger["approvals"])

	sh.vote(fmt.Sprint("consumer approve wanted --id ", stranger["id"]))
	sh.await("it runs", func() bool { return sh.status("wanted")["state"] == "running" })
}

func changeSetting(sh shell) {
	sh.run("settings vote retire_after=2h max_validators=99 --from v0")
	sh.run("settings vote max_validators=99 retire_after=120m --from v1")
	require.Contains(sh, sh.run("settings vote max_validators=099 retire_after=7200s --from v2"), "has passed")
	require.Subset(sh, sh.json("settings show")["settings"], object{"max_validators": 99.0, "retire_after": "2h0m0s"})
}

func TestARetiredLedgersStateLaunchesItsSuccessor(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 2 --set trust_period=10s --set maturity_period=2s")
	sh.run("item mint --ledger tessel --from alice --item 7 --to bob")
	path, stale := filepath.Join(t.TempDir(), "tessel.state"), filepath.Join(t.TempDir(), "stale")
	sh.run("consumer export tessel --out", stale)
	paid := sh.json("pay --ledger tessel --from alice --to bob --amount 25 --expires-in 15s")
	early := sh.json("consumer export tessel --out", path)
	require.Equal(t, false, early["final"])

	sh.vote("consumer retire tessel")
	sh.await("it is retired", func() bool { return sh.status("tessel")["state"] == "retired" })
	sh.await("its nodes have closed it", func() bool { return sh.json("consumer export tessel --out", path)["final"] == true })
	require.Subset(t, sh.json("consumer export tessel --out", path), object{"final": true, "first_state": early["first_state"]})

	sh.refuse("consumer export", "consumer launch tessel --app items --from alice --state", sh.file("alice,1"))
	const launch = "consumer launch tessel --app items --from alice --wait 0 --state"
	sh.refuse("would undo saved transactions", launch, stale)
	_, progress, err := sh.try(launch, path)
	require.NoError(t, err, progress)
	require.NotContains(t, progress, "went on after this file was exported")
	sh.vote("consumer approve 3 --takes-over 2")
	sh.await("the successor runs", func() bool { return sh.status("tessel")["id"] == 3.0 && sh.status("tessel")["state"] == "running" })
	require.EqualValues(t, 1_000_000_025, sh.balance("bob", "tessel"))
	sh.run("item give --ledger tessel --from bob --item 7 --to carol")
	require.Len(t, sh.json("consumer list").list("consumers"), 3)
	sh.refuse("saved on the retired ledger", "tx show --ledger tessel --wait 30s", paid["id"].(string))
}

func TestALedgerThatWasRetiredWhileHaltedIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set trust_period=10s --set maturity_period=2s")
	const pay = "pay --ledger quill --from alice --to bob --amount 1"
	saved := sh.json(pay)
	// Half of them cannot prove that no block follows. The others must go first, or they would leave their closings.
	sh.haltBetweenBlocks()
	sh.await("it halts", func() bool { return sh.status("quill")["state"] == "halted" })
	lost := sh.run(pay + " --sign-only --expires-in 1s")
	sh.retire("quill")

	const show = "tx show --ledger quill --wait 30s"
	id := sh.parse(lost)["id"].(string)
	require.Subset(t, sh.json(show, id), object{"status": "unknown", "absent_through": sh.status("quill")["height"]})
	require.Contains(t, sh.run(show, id), "no block will decide it")
	require.Equal(t, "succeeded", sh.json(show, saved["id"].(string))["status"])
	sh.refuse("quill was retired", "tx send", sh.file(lost))
	sh.refuse("(halted): quill was retired", pay)

	sh.control(supervisor.Control.Release, "quill")
	sh.await("its validators have closed it", func() bool { return sh.json(show, id)["status"] == "expired" })
	sh.refuse("expired without being saved", "tx send", sh.file(lost))
}
