package usertest

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsingTheLedgers(t *testing.T) {
	t.Parallel()
	startDevnet(t, "").each(map[string]func(shell){
		"a receipt verifies until any field is altered":           payAndVerify,
		"a signed transaction applies once however often sent":    signAndSend,
		"a failed transaction fails its command":                  failPayment,
		"an unsent transaction expires for good":                  expirePayment,
		"bad input is refused with its cause":                     giveBadInput,
		"an item is minted, given, sold to one buyer and burned":  tradeItem,
		"a loan stays within its limit":                           takeLoan,
		"an exchange credits each deposit once across its outage": creditDeposits,
	})
}

func payAndVerify(sh shell) {
	dave := sh.newAccount("dave")
	text := sh.run("pay --ledger quill --from alice --to dave --amount 25 --json --memo", "rent\x1b[2J")
	receipt := sh.parse(text)
	require.Equal(sh, "quill", receipt["ledger"])
	balance := sh.json("balance " + dave + " --ledger quill")
	require.EqualValues(sh, 25, balance["balance"])
	require.GreaterOrEqual(sh, balance["height"], receipt["height"])

	show := fmt.Sprintf("tx show %s --ledger quill", receipt["id"])
	require.Equal(sh, "succeeded", sh.json(show)["status"])
	require.Contains(sh, sh.run(show), `rent\x1b[2J`)
	require.Contains(sh, sh.run("receipt verify", sh.file(text)), "transfer 25 from alice to dave")

	for field, lie := range map[string]any{
		"id": strings.Repeat("0", 64), "ledger": "tessel", "height": 1e6, "time": "2001-01-01T00:00:00.000Z",
		"status": "failed", "events": []any{}, "index": 999, "signers": nil, "amount": 26,
	} {
		altered := sh.parse(text)
		altered[field] = lie
		forgery, err := json.Marshal(altered)
		require.NoError(sh, err)
		sh.refuse("receipt", "receipt verify", sh.file(string(forgery)))
	}
	sh.refuse("false", "receipt verify", sh.file(strings.Replace(text, `"amount":25`, `"amount":26`, 1)))
}

func signAndSend(sh shell) {
	sh.newAccount("erin")
	text := sh.run("pay --ledger quill --from alice --to erin --amount 7 --sign-only")
	signed, path := sh.parse(text), sh.file(text)
	require.Equal(sh, "unknown", sh.json(fmt.Sprintf("tx show %s --ledger quill", signed["id"]))["status"])
	sh.refuse("another ledger", "tx send --ledger tessel", path)
	raw := signed["transaction"].(string)
	sh.refuse("signature is bad", "tx send", sh.file(strings.Replace(text, raw, raw[:len(raw)-16]+strings.Repeat("0", 16), 1)))

	first, again := sh.json("tx send", path), sh.json("tx send", path)
	require.Equal(sh, signed["id"], first["id"])
	require.Equal(sh, first["height"], again["height"])
	sh.run(fmt.Sprintf("pay --ledger quill --from erin --to bob --amount 2 --after %s", signed["id"]))
	require.EqualValues(sh, 5, sh.balance("erin", "quill"))
}

func failPayment(sh shell) {
	receipt := sh.refuse("insufficient funds", "pay --ledger quill --from carol --to bob --amount 9007199254740991")
	require.Equal(sh, "failed", sh.json("receipt verify", sh.file(receipt))["status"])
	require.Equal(sh, "failed", sh.json(fmt.Sprintf("tx show %s --ledger quill", sh.parse(receipt)["id"]))["status"])
}

func expirePayment(sh shell) {
	text := sh.run("pay --ledger quill --from alice --to bob --amount 1 --sign-only --expires-in 1s")
	sh.await("it expired", func() bool {
		return sh.json(fmt.Sprintf("tx show %s --ledger quill", sh.parse(text)["id"]))["status"] == "expired"
	})
	sh.refuse("expired", "tx send", sh.file(text))

	saved := sh.json("pay --ledger quill --from alice --to bob --amount 1 --expires-in 20s")
	sh.refuse("is saved on quill", fmt.Sprintf("tx show %s --ledger tessel --wait 30s", saved["id"]))
}

func giveBadInput(sh shell) {
	stranger := sh.newAccount("stranger")
	mistyped := stranger[:20] + map[bool]string{true: "p", false: "q"}[stranger[20] == 'q'] + stranger[21:]
	const pay = "pay --ledger quill --from alice --to bob --amount "
	payWith := func(old, other string) string { return strings.Replace(pay, old, other, 1) + "1" }
	for line, cause := range map[string]string{
		pay + "-5":                                       "negative",
		pay + "0":                                        "at least 1",
		pay + "1.5":                                      "whole number",
		pay + "0x10":                                     "whole number",
		pay + "9007199254740992":                         "too large",
		pay + "99999999999999999999":                     "too large",
		payWith("bob", mistyped):                         "checksum",
		payWith("bob", "nobody"):                         `no key "nobody"`,
		payWith("alice", "nobody"):                       `no key "nobody"`,
		payWith("alice", "stranger"):                     "unknown_sender",
		payWith("quill", "atlantis"):                     `no ledger "atlantis"`,
		pay + "1 --expires-in 1h":                        "at most 2m",
		pay + "1 --after 12":                             "transaction id",
		pay + "1 --memo " + strings.Repeat("m", 257):     "over the limit of 256",
		"item mint --ledger quill --from alice --item 1": `no operation "mint"`,
		"stake delegate --from alice --validator v9 --amount 1":   `no validator "v9"`,
		"validator unjail --from v1":                              "not jailed",
		"consumer retire quill --from alice":                      "operates no validator",
		"consumer upgrade quill --version 2 --from v0":            "only version 1",
		"consumer launch quill --app payments --from alice":       "in use",
		"consumer launch nova --app poker --from alice":           "unknown application",
		"consumer launch nova --app items --from alice --fund bo": "alice=1000",
		"settings vote trust_period=1h --from v0":                 "trust_period",
		"events --ledger quill --after yesterday":                 "not a cursor",
		`tx call pay {"amout":1} --ledger quill --from alice`:     `field "amout": there is no such field; their form is {"to": address, "amount": uint64}`,
		"events --ledger quill --after 999999:1@1":                "past the newest block",
		"query weather --ledger tessel":                           "it has balance, supply, harbor-assets, harbor-transfer, harbor-credit, harbor-currency, harbor-frozen, harbor-account, harbor-proposal, item, items",
		"evidence submit " + sh.file(`{"first": 1}`):              "not evidence",
		"receipt verify " + os.DevNull:                            "not a receipt",
	} {
		require.Empty(sh, sh.refuse(cause, line), line)
	}
}

func tradeItem(sh shell) {
	const seven = " --ledger tessel --item 7"
	frank := sh.newAccount("frank")
	sh.run("item mint --from alice --attribute kind=sword" + seven)
	sh.refuse("minted before", "item mint --from bob"+seven)
	sh.run("item give --from alice --to frank" + seven)
	sh.refuse("does not own", "item burn --from alice"+seven)
	item := sh.json("item show --from alice" + seven)
	require.Equal(sh, frank, item["owner"])
	require.Equal(sh, map[string]any{"kind": "sword"}, item["attributes"])

	sh.run("item sell --from frank --price 100" + seven)
	winners := make(chan string, 3)
	var race sync.WaitGroup
	for _, buyer := range []string{"alice", "bob", "carol"} {
		race.Go(func() {
			if _, _, err := sh.try("item buy --price 100 --from " + buyer + seven); err == nil {
				winners <- buyer
			}
		})
	}
	race.Wait()
	require.Len(sh, winners, 1)
	require.EqualValues(sh, 100, sh.balance("frank", "tessel"))

	winner := <-winners
	require.Len(sh, sh.json("item list --ledger tessel --from "+winner).list("items"), 1)
	sh.run("item burn --from " + winner + seven)
	sh.refuse("burned", "item show"+seven)
	require.Empty(sh, sh.json("item list --ledger tessel "+winner).list("items"))
}

func takeLoan(sh shell) {
	const mine = " --ledger brightwater --from alice"
	sh.run("loan deposit --amount 1000" + mine)
	sh.refuse("over the limit", "loan borrow --amount 501"+mine)
	sh.run("loan borrow --amount 500" + mine)
	sh.refuse("within its limit", "loan liquidate --ledger brightwater --from bob --borrower alice --amount 1")
	require.Subset(sh, sh.json("loan show"+mine), object{"deposit": 1000.0, "debt": 500.0})
	require.Contains(sh, sh.run("loan repay --amount 9999"+mine), "Repaid 500.")
	sh.run("loan withdraw --amount 1000" + mine)
	require.EqualValues(sh, 1_000_000_000, sh.balance("alice", "brightwater"))
}

func creditDeposits(sh shell) {
	exchange := sh.newAccount("exchange")
	deposit := func(amounts ...int) {
		var words []string
		for _, amount := range amounts {
			words = append(words, "pay", fmt.Sprintf(`{"to": %q, "amount": %d}`, exchange, amount))
		}
		sh.run("tx call --ledger quill --from bob", words...)
	}
	var credits []float64
	cursor := "0:0"
	// The manual of 0.2.0 stores only a deposit's cursor, and today's every line's. Each has so many credits before it.
	creditsBefore := map[string]int{}
	depositIn := func(text string) (amount float64, cursor string, is bool) {
		line := sh.parse(text)
		deposit, _ := line["deposit"].(map[string]any)
		if deposit["to"] != exchange {
			require.Equal(sh, "reader:progress", line["kind"], "the account has no other event")
			return 0, line["cursor"].(string), false
		}
		require.Subset(sh, line, object{"kind": "transfer", "to": exchange, "amount": deposit["amount"]})
		require.Subset(sh, deposit, object{"returned": false, "asset_id": 1.0})
		return deposit["amount"].(float64), line["cursor"].(string), true
	}
	// The exchange dies after each few credits, with more already written to its pipe.
	creditThenCrash := func(count int, meanwhile func()) {
		follower := sh.command("events --ledger quill --account exchange --follow --json --after " + cursor)
		pipe, err := follower.StdoutPipe()
		require.NoError(sh, err)
		require.NoError(sh, follower.Start())
		meanwhile()
		for lines := bufio.NewScanner(pipe); count > 0 && lines.Scan(); {
			amount, next, is := depositIn(lines.Text())
			if is {
				credits, cursor, count = append(credits, amount), next, count-1
			}
			creditsBefore[next] = len(credits)
		}
		require.NoError(sh, follower.Process.Kill())
		require.Error(sh, follower.Wait())
	}

	creditThenCrash(2, func() { deposit(1, 2, 3) })
	deposit(4)
	creditThenCrash(3, func() { deposit(5) })
	require.Equal(sh, []float64{1, 2, 3, 4, 5}, credits)
	for stored, count := range creditsBefore {
		resumed := slices.Clone(credits[:count])
		for line := range strings.Lines(sh.run("events --ledger quill --account exchange --json --after " + stored)) {
			if amount, _, is := depositIn(line); is {
				resumed = append(resumed, amount)
			}
		}
		require.Equal(sh, credits, resumed, "after %s", stored)
	}
}
