package usertest

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
)

func TestAnExchangesDailyWork(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 4 --consumers 1")
	sh.run("consumer launch mint --app payments --from alice --fee 2 --fund alice=1000000 --fund bob=500 --fund carol=100")
	sh.each(map[string]func(shell){
		"a batch pays each row once, however often it is killed": payBatchThroughKills,
		"a batch that cannot be finished says why":               payBadBatches,
		"a cold home signs and verifies from a fresh file":       signCold,
		"a history starts from the opening balance":              readHistory,
	})
}

func payBatchThroughKills(sh shell) {
	const rows = 3000
	sh.newAccount("payee")
	pay := "pay --ledger mint --from alice --batch " + sh.file("account,amount\n"+strings.Repeat("payee,3\n", rows))
	for delay := 20 * time.Millisecond; delay < 2*time.Second; delay *= 2 {
		command := sh.command(pay)
		require.NoError(sh, command.Start())
		time.Sleep(delay)
		require.NoError(sh, command.Process.Kill())
		_ = command.Wait() // It was killed, or had finished.
	}
	require.EqualValues(sh, rows, sh.json(pay)["paid"])
	resaved := sh.file("amount;account\r\n" + strings.Repeat("3;payee\r\n", rows))
	require.Contains(sh, sh.run("pay --ledger mint --from alice --batch", resaved), "nothing was paid now")
	require.EqualValues(sh, 3*rows, sh.balance("payee", "mint"))
	require.Zero(sh, sh.json(pay + " --memo again")["paid_before"])
	require.EqualValues(sh, 6*rows, sh.balance("payee", "mint"))
}

func payBadBatches(sh shell) {
	const pay = "pay --ledger mint --from carol --batch"
	sh.newAccount("shop")
	sh.refuse("need 104 with their fees", pay, sh.file("shop,50\nshop,50\n"))
	sh.refuse("row 2: the amount is 0", pay, sh.file("shop,1\nshop,0\n"))
	sh.refuse("--sign-only is for a single payment", pay, sh.file("shop,1\n"), "--sign-only")

	path := sh.file(fmt.Sprintf("shop,5\n%v,5\n", chain.Abroad))
	for range 2 {
		report := sh.parse(sh.refuse("1 of 2 rows are known to be paid: row 2 has failed", pay, path))
		require.Equal(sh, "succeeded", report.list("payments")[0]["status"])
	}
	require.NoError(sh, os.WriteFile(path, []byte("shop,5\nshop,5\n"), 0o600))
	sh.refuse("could pay some twice", pay, path)
	require.EqualValues(sh, 5, sh.balance("shop", "mint"))
}

// joinedHome returns a new home that has joined from a file, which a home that has used no ledger has exported.
func (sh shell) joinedHome() shell {
	path, exporter, joined := filepath.Join(sh.TempDir(), "network.json"), shell{sh.T, home.Home(sh.TempDir())}, shell{sh.T, home.Home(sh.TempDir())}
	sh.run("network export", path)
	exporter.run("network join", path)
	profile, err := exporter.home.Profile()
	require.NoError(sh, err)
	profile.Ledgers = nil
	require.NoError(sh, home.WriteJSON(exporter.home.ProfilePath(), profile))
	exporter.run("network export", path)
	joined.run("network join", path)
	return joined
}

func signCold(sh shell) {
	cold := sh.joinedHome()
	profile, err := cold.home.Profile()
	require.NoError(sh, err)
	profile.Providers = nil
	require.NoError(sh, home.WriteJSON(cold.home.ProfilePath(), profile))
	vault, bob := cold.newAccount("vault"), sh.newAccount("cold-payee")
	sh.run("pay --ledger mint --from alice --amount 100 --to " + vault)

	validFrom := time.Now().Add(8 * time.Second).Truncate(time.Second)
	at := validFrom.Add(chain.MaxTxLifetime.Std()).Format(time.RFC3339)
	later := cold.run("pay --ledger mint --asset mint --from vault --amount 7 --sign-only --to " + bob + " --expires-at " + at)
	isEarly := time.Until(validFrom) > 3*time.Second
	receipt, notice, err := sh.try("--json tx send", sh.file(later))
	require.NoError(sh, err, notice)
	require.True(sh, !isEarly || strings.Contains(notice, "not valid yet"), notice)
	require.Equal(sh, true, cold.json("receipt verify", sh.file(receipt))["valid"])

	cold.refuse("pass --to-ledger 1", "transfer send --ledger mint --to-ledger quill --from vault --amount 5 --sign-only --to "+bob)
	sh.run("tx send", sh.file(cold.run("transfer send --ledger mint --to-ledger 1 --from vault --amount 5 --sign-only --expires-in 2m --to "+bob)))
	require.EqualValues(sh, 100-7-5-2*2, sh.balance(vault, "mint"))
	mint := profile.Ledgers["mint"].ID
	cold.refuse(fmt.Sprint("pass --asset ", mint), "pay --ledger quill --asset mint --from vault --amount 1 --sign-only --to "+bob)
	require.Contains(sh, cold.run(fmt.Sprint("pay --ledger quill --asset ", mint)+" --from vault --amount 1 --sign-only --to "+bob), `"transaction"`)
	cold.refuse("has passed", "pay --ledger mint --from vault --amount 1 --sign-only --to vault --expires-at 2020-01-01T00:00:00Z")
	cold.refuse("with its zone", "pay --ledger mint --from vault --amount 1 --sign-only --to vault --expires-at tomorrow")
}

func readHistory(sh shell) {
	sh.run("pay --ledger mint --from alice --to bob --amount 25 --memo invoice-7")
	sh.run("pay --ledger mint --from bob --to alice --amount 10")
	sh.refuse("node run --index", "history bob --ledger mint")

	follower := sh.joinedHome().command("--json node run --ledger mint --index")
	out, err := follower.StdoutPipe()
	require.NoError(sh, err)
	require.NoError(sh, follower.Start())
	defer func() {
		require.NoError(sh, follower.Process.Signal(os.Interrupt))
		require.NoError(sh, follower.Wait())
	}()
	started, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(sh, err)
	var history string
	api := sh.parse(started)["api"].(string)
	sh.await("the follower gives a history", func() bool {
		history, _, err = sh.try("--json history bob --ledger mint --node", api)
		return err == nil
	})
	var got []string
	for text := range strings.Lines(history) {
		line := sh.parse(text)
		got = append(got, fmt.Sprintf("%v %v %v %v", line["kind"], line["amount"], line["balance"], line["memo"]))
	}
	require.Equal(sh, []string{"opening_balance 500 500 ", "transfer 25 525 invoice-7", "fee 2 523 ", "transfer 10 513 "}, got)
	require.Regexp(sh, `(?s) \+25  transfer .*balance 525\n.* -2  fee .* -10  transfer .*balance 513`, sh.run("history bob --ledger mint --node", api))
}

func TestAFollowerOfEventsMayStartDuringAnOutage(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 1")
	sh.run("pay --ledger quill --from alice --to bob --amount 3")
	nodes, err := devnet.Control(sh.home, "v0").Nodes(t.Context())
	require.NoError(t, err)
	sh.run("devnet down")
	var followers []func() object
	// These need, in turn, only the ledger, the provider's word on the name's past, and the node's word on what it serves.
	for _, flags := range []string{"", "--after 1:0", "--node " + nodes[1].API} {
		followers = append(followers, sh.follow("--ledger quill "+flags))
	}
	sh.refuse("did not serve quill", "events --ledger quill")
	sh.run("devnet up --detach")
	for _, next := range followers {
		require.EqualValues(t, 3, next()["amount"])
	}
	sh.refuse("there is no ledger", "events --follow --ledger nowhere")
}
