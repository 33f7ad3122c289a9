package usertest

import (
	"bufio"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

const briefPeriods = " --set block_interval=200ms --set trust_period=10s --set maturity_period=1s"

func (sh shell) retire(ledger string) {
	sh.vote("consumer retire " + ledger)
	sh.await(ledger+" is retired", func() bool { return sh.json("consumer show " + ledger)["state"] == "retired" })
}

// deposits returns the lines of `harbor events` that have one.
func (sh shell) deposits(flags string) (lines []object) {
	for text := range strings.Lines(sh.run("events --json " + flags)) {
		if line := sh.parse(text); line["deposit"] != nil {
			lines = append(lines, line)
		}
	}
	return lines
}

// follow starts `harbor events --follow`, and returns a wait for its next deposit.
func (sh shell) follow(flags string) (next func() object) {
	command := sh.command("events --json --follow " + flags)
	out, err := command.StdoutPipe()
	require.NoError(sh, err)
	require.NoError(sh, command.Start())
	sh.Cleanup(func() { _ = command.Wait() }) // The test's end kills it.
	lines := bufio.NewScanner(out)
	return func() object {
		for lines.Scan() {
			if line := sh.parse(lines.Text()); line["deposit"] != nil {
				return line
			}
		}
		require.FailNow(sh, "the follower has ended")
		return nil
	}
}

// requireSameReceipt wants two valid receipts that differ at most in their certificates: each node keeps the first
// quorum of commits that it saw.
func (sh shell) requireSameReceipt(first, second string) {
	sh.Helper()
	proven := func(text string) object {
		require.Equal(sh, true, sh.json("receipt verify", sh.file(text))["valid"])
		receipt := sh.parse(text)
		receipt["certificate"] = receipt["certificate"].(map[string]any)["block"]
		return receipt
	}
	require.Equal(sh, proven(first), proven(second))
}

func TestAnExchangeMissesNothingAcrossATakeover(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 2"+briefPeriods)
	alice, desk := sh.json("keys show alice")["address"], sh.newAccount("desk")
	next := sh.follow("--ledger quill --account desk")
	stale, fresh := filepath.Join(t.TempDir(), "stale"), filepath.Join(t.TempDir(), "fresh")

	sh.run("transfer send --ledger quill --to-ledger tessel --from alice --to desk --amount 7 --wait")
	sent := sh.json("transfer send --ledger tessel --to-ledger 1 --from alice --to desk --amount 9 --memo user-1 --wait")
	require.Equal(t, map[string]any{
		"ledger_id": 1.0, "asset_id": 2.0, "amount": 9.0, "to": desk, "from": alice, "from_ledger_id": 2.0, "memo": "user-1", "returned": false, "transfer": 1.0,
	}, next()["deposit"])
	require.Equal(t, []any{map[string]any{"asset": "tessel", "asset_id": 2.0, "amount": 9.0}}, sh.json("balance desk --ledger 1")["holdings"])
	left := sh.json("transfer send --ledger 1 --to-ledger provider --from alice --to bob --amount 1 --wait")["id"].(string)

	sh.run("consumer export quill --out", stale)
	signed := sh.file(sh.run("pay --ledger 1 --from alice --to desk --amount 25 --memo user-2 --expires-in 2m --sign-only"))
	receipt := sh.run("--json tx send", signed)
	require.Equal(t, "user-2", sh.json("receipt verify", sh.file(receipt))["memo"])
	sh.refuse("memo", "receipt verify", sh.file(strings.Replace(receipt, "user-2", "user-3", 1)))
	paid := next()
	require.Subset(t, paid, object{"ledger_id": 1.0, "memo": "user-2", "id": sh.parse(receipt)["id"]})
	sh.retire("quill")

	// A stranger's launch under the name, which no supervisor approves by itself for its size.
	sh.run("consumer launch quill --app payments --from carol --fund carol=5 --state-limit 5000 --wait 0")
	require.EqualValues(t, 7, sh.balance("desk", "tessel --asset quill"))
	require.EqualValues(t, 25, sh.balance("desk", "quill"))
	require.Equal(t, "retired", sh.status("quill")["state"])
	require.Len(t, sh.deposits("--ledger quill --account desk"), 2)
	require.Subset(t, sh.json("consumer export quill --out", fresh), object{"final": true, "ledger_id": 1.0})
	sh.refuse("takes over nothing", "consumer approve 3 --takes-over quill --from v0")
	sh.refuse("leave out --state", "consumer approve 3 --from v0 --state", fresh)

	const launch, approve = "consumer launch quill --from alice --wait 0 ", "consumer approve --takes-over quill --from v0 "
	sh.run(launch+"--app payments --deposit 1 --state", sh.relabel(stale, fresh))
	sh.refuse("would undo saved transactions", approve+"4 --force")
	sh.run(launch+"--app items --deposit 3 --state", fresh)
	require.Regexp(t, `Takes over +quill \(id 1\)(.|\n)*another application`, sh.run("consumer show quill"))
	for _, flags := range []string{"--force", ""} {
		sh.refuse("would run items on the funds", approve+"5 "+flags)
	}
	sh.refuse("would undo saved transactions", approve+"5 --allow-app-change --force --state", stale)
	sh.vote("consumer approve 5 --takes-over 1 --allow-app-change")
	sh.await("the successor runs", func() bool { return sh.status("quill")["id"] == 5.0 && sh.status("quill")["state"] == "running" })
	require.Subset(t, sh.json("consumer show 1")["successor"], object{"id": 5.0, "name": "quill"})
	require.EqualValues(t, 1, sh.json("consumer list").list("consumers")[2]["predecessor_id"])

	sh.run("pay --ledger quill --from alice --to desk --amount 30")
	later := next()
	require.Subset(t, later["deposit"], object{"ledger_id": 5.0, "asset_id": 1.0, "amount": 30.0})
	for _, ledger := range []string{"quill", "1", "5"} {
		require.Equal(t, []object{later}, sh.deposits(fmt.Sprint("--account desk --ledger ", ledger, " --after ", paid["cursor"])))
	}
	require.Len(t, sh.deposits("--account desk --ledger 1 --after 0:0"), 3)
	require.Len(t, sh.deposits("--account desk --ledger 1"), 2)
	sh.refuse("has no ledger's id", "events --ledger quill --after 3:1")
	sh.refuse("another currency", fmt.Sprint("events --ledger tessel --after ", paid["cursor"]))

	sh.requireSameReceipt(receipt, sh.run("--json tx send", signed))
	require.Equal(t, "succeeded", sh.json("tx show --ledger 1", paid["id"].(string))["status"])
	sh.refuse("ask with --ledger 1", "transfer show --ledger quill", left)
	require.Equal(t, "delivered", sh.json("transfer show --ledger 1", left)["status"])
	require.Equal(t, "delivered", sh.json("transfer show --ledger tessel", sent["id"].(string))["status"])
	require.EqualValues(t, 7, sh.balance("desk", "tessel --asset 5"))
	sh.run("transfer send --ledger tessel --to-ledger 1 --asset 1 --from desk --to desk --amount 7 --wait")
	require.Subset(t, next()["deposit"], object{"asset_id": 1.0, "from_ledger_id": 2.0, "amount": 7.0})
}

func TestValidatorsMayAgreeOnAnEarlierStateAndEveryAnswerSaysWhatWasUndone(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set block_interval=200ms --set trust_period=20s --set maturity_period=1s")
	const send = "transfer send --ledger quill --to-ledger provider --from alice --to bob --amount 5"
	agreed := filepath.Join(t.TempDir(), "agreed")
	sh.run(send + " --wait")
	sh.await("the provider has confirmed it", func() bool {
		return sh.json(`query harbor-transfer {"origin":0,"number":0} --ledger quill`)["answer"].(map[string]any)["confirmed"] == 1.0
	})
	stop := sh.relayOnlyToQuill()
	sh.run("consumer export quill --out", agreed)
	undone := sh.json(send)["id"].(string)
	signed := sh.file(sh.run("pay --ledger quill --from alice --to bob --amount 1 --sign-only"))
	receipt := sh.run("--json tx send", signed)
	stop()
	cursor := sh.deposits("--ledger quill --account bob")[0]["cursor"].(string)
	sh.retireUnclosed()

	_, progress, err := sh.try("consumer launch heir --app payments --from alice --wait 0 --state", agreed)
	require.NoError(t, err, progress)
	require.Contains(t, progress, "went on after this file was exported")
	sh.refuse("could undo saved transactions", "consumer approve heir --takes-over quill --from v0")
	sh.refuse("could undo saved transactions", "consumer approve heir --takes-over quill --from v0 --state", agreed)
	sh.vote("consumer approve heir --takes-over quill --force --state " + agreed)
	sh.await("the successor runs", func() bool { return sh.status("heir")["state"] == "running" })
	sh.refuse("never left", "transfer show --ledger quill", undone)
	sh.refuse("was undone", "events --ledger heir --account bob --after", cursor)
	payment := sh.parse(receipt)["id"].(string)
	require.Subset(t, sh.json("tx show --ledger quill", payment), object{"status": "undone", "undone_by": 2.0})
	sh.refuse("was undone", "tx send", signed)
	sh.refuse("was undone", "receipt verify", sh.file(receipt))
}

func TestTwoCurrenciesOfOneNameAreToldApart(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0"+briefPeriods)
	earn := func(currencies int) {
		sh.run("consumer launch mint --app payments --from alice --fund alice=1000000 --fee 10000")
		sh.run("pay --ledger mint --from alice --to bob --amount 1")
		sh.await("its fee is earned", func() bool { return len(sh.json("stake rewards v0").list("rewards")) == currencies })
	}
	earn(1)
	follower := sh.command("events --follow --ledger mint")
	var failure strings.Builder
	follower.Stderr = &failure
	require.NoError(t, follower.Start())
	stale := filepath.Join(t.TempDir(), "stale")
	sh.run("consumer launch free --app payments --from alice --fund alice=5")
	sh.run("consumer export free --out", stale)
	sh.run("pay --ledger free --from alice --to bob --amount 1")
	sh.vote("consumer retire mint")
	sh.retire("free")
	earn(2)
	rewards := sh.json("stake rewards v0").list("rewards")
	require.Equal(t, []any{"1", "mint"}, []any{rewards[0]["asset"], rewards[1]["asset"]})
	require.Regexp(t, `of asset 1, .* of mint`, sh.run("stake claim --from v0"))
	require.Error(t, follower.Wait())
	require.Contains(t, failure.String(), "its name has passed to ledger 3")

	// It never dealt with another ledger, and is taken over all the same.
	sh.awaitEnd("free")
	sh.refuse("would undo saved transactions", "consumer launch heir --app payments --from alice --wait 0 --state", stale)
}

func TestOneNodeIsEnoughToExportADeadLedger(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0 --set block_interval=200ms")
	sh.run("consumer launch votes --app tally --from alice --fund alice=5")
	added := sh.json("tx call --ledger votes --from alice add 5")["height"]
	path := filepath.Join(t.TempDir(), "state")
	hanging := sh.command("tx call --ledger votes --from alice add 16")
	require.NoError(t, hanging.Start())
	t.Cleanup(func() { _ = hanging.Wait() }) // The test's end kills it.
	sh.await("the handler is stuck", func() bool { return strings.Contains(fmt.Sprint(sh.status("votes")["problem"]), "stuck") })
	first := sh.json("consumer export votes --out", path)
	require.GreaterOrEqual(t, first["height"], added)

	sh.control(supervisor.Control.Hold, "votes")
	require.Contains(t, sh.run("transfer send --ledger provider --to-ledger votes --from alice --to bob --amount 1"), "votes has stalled")
	require.NoError(t, devnet.Control(sh.home, "v2").Release(t.Context(), "votes"))
	sh.await("its one node answers", func() bool { return sh.status("votes")["rules"] != nil })
	require.Equal(t, first["first_state"], sh.json("consumer export votes --out", path)["first_state"])
}
