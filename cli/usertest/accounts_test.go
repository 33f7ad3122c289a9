package usertest

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATreasuryOfTwoOfThreeOnTwoLedgers(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0 --set block_interval=200ms")
	sh.run("consumer launch quill --app payments --fee 2 --from alice --fund alice=10000")
	dave, erin := sh.newAccount("dave"), sh.joinedHome()
	const treasury, quorum = " --ledger quill --from treasury", " --sign-with alice --sign-with bob"
	const payDave = "pay --to dave --amount 5" + treasury

	address := sh.json("account create treasury --key alice,bob --threshold 2 --ledger quill --from alice --key", erin.newAccount("erin"))["address"].(string)
	erin.run("account name treasury", address)
	sh.run("pay --ledger quill --from alice --to treasury --amount 1000")
	sh.refuse("needs 2 of its keys", payDave+" --sign-with alice --dry-run")
	sh.run(payDave + quorum)

	// Erin's machine approves a proposal, and then a file.
	require.EqualValues(t, 1, sh.json(payDave + " --sign-with alice --propose --memo rent")["proposal"])
	erin.catchUpWith(sh, "provider")
	erin.catchUpWith(sh, "quill")
	require.Len(t, erin.json("account show treasury --ledger quill").list("proposals"), 1)
	require.Contains(t, erin.run("account show treasury --ledger quill"), `pay {"to":"`+dave+`","amount":5}`)
	receipt := erin.run("--json account approve 1 --sign-with erin" + treasury)
	require.Equal(t, "rent", sh.json("receipt verify", sh.file(receipt))["memo"])
	erin.refuse("no open proposal 1", "account approve 1 --sign-with erin"+treasury)
	file := sh.file(sh.run(payDave + " --sign-with alice --sign-only --expires-in 2m"))
	first := erin.json("tx send", sh.file(erin.run("tx sign --sign-with erin", file)))
	require.Equal(t, first["height"], sh.json("tx send", sh.file(sh.run("tx sign --sign-with bob", file)))["height"])

	// A last approval that would fail leaves its proposal open.
	advice := sh.run("pay --to dave --amount 5000 --sign-with alice --propose" + treasury)
	require.Contains(t, advice, "harbor account show "+address, "other homes may lack the name, or use it for another account")
	require.Contains(t, advice, "harbor account approve 2 --ledger quill --from "+address)
	sh.refuse("has not used the proposal up", "account approve 2 --sign-with bob"+treasury)
	sh.run("account approve 2 --withdraw --sign-with alice" + treasury)

	sh.newAccount("phone")
	sh.refuse("no operation", "account grant --key phone --allow nosuch"+treasury+quorum)
	sh.run("account grant --key phone --allow pay --spend 10" + treasury + quorum)
	sh.run("pay --sign-with phone --payer alice"+treasury+" --batch", sh.file("dave,3\ndave,4\n"))
	sh.refuse("over_session_budget", payDave+" --sign-with phone")
	require.EqualValues(t, 22, sh.balance("dave", "quill"))
	require.EqualValues(t, 1000-22-5*2, sh.balance("treasury", "quill"))

	sh.refuse("account_has_no_key", "transfer send --ledger quill --to-ledger provider --from alice --to treasury --amount 1 --wait")
	sh.run("account invite --to-ledger provider --from treasury" + quorum)
	sh.refuse("invitation_not_used_yet", "account change --remove bob"+treasury+quorum)
	sh.run("account open treasury --ledger provider --from carol")
	sh.refuse("open on provider already", "account invite --to-ledger provider --from treasury"+quorum)
	sh.run("pay --ledger provider --from alice --to treasury --amount 50")
	sh.run("stake delegate --validator v0 --amount 40 --from treasury" + quorum)

	sh.run("account change --remove bob --add dave" + treasury + quorum)
	sh.refuse("not_authorized", payDave+quorum+" --dry-run")
	sh.run("account change --remove v1 --add alice,bob --threshold 2 --ledger provider --from v1")
	const vote = "settings vote max_validators=99 --validator v1"
	sh.refuse("not_authorized", vote+" --dry-run")
	sh.run(vote + quorum)
	require.Len(t, sh.json("account show treasury").list("ledgers"), 2)
	require.Equal(t, 5, strings.Count(sh.run("--json events --ledger quill --account dave"), `"deposit"`))
}

func TestASharedAccountIsInvitedToASuccessor(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	export := filepath.Join(t.TempDir(), "export")
	sh.retire("quill")
	sh.awaitEnd("quill")
	sh.await("quill is closed", func() bool { return sh.json("consumer export quill --out", export)["final"] == true })
	sh.run("consumer launch quill --app payments --from alice --wait 0 --state", export)
	sh.vote("consumer approve quill --takes-over quill --state " + export)
	sh.awaitRunning("quill")

	const treasury = " --from treasury --sign-with alice"
	sh.run("account create treasury --key alice,bob --threshold 1 --ledger provider --from alice")
	sh.run("pay --ledger provider --from alice --to treasury --amount 100")
	sh.run("account invite --to-ledger quill" + treasury)
	sh.run("account open treasury --ledger quill --from alice")
	sh.run("account change --remove bob --ledger provider" + treasury)
}
