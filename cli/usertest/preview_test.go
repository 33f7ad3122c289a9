package usertest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADryRunChangesNothingAndHarmsNoNode(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0 --set block_interval=200ms")
	sh.run("consumer launch votes --app tally --fee 2 --from alice --fund alice=50")
	const call = "tx call --ledger votes --from alice "

	require.Subset(t, sh.json(call+"add 5 --dry-run"), object{"status": "would_succeed", "fee": 2.0})
	require.Subset(t, sh.parse(sh.refuse("panicked: unlucky", call+"add 13 --dry-run")), object{"status": "would_fail", "failure": "application_panic"})
	sh.refuse("would be refused (unknown_sender)", "tx call --ledger votes --from bob add 5 --dry-run")
	for operation, cause := range map[string]string{"add 14": "crashes on this transaction", "hang {}": "does not finish"} {
		// A busy machine may also take too long to crash.
		sh.await(operation+" is refused", func() bool { return sh.failsWith(cause, call+operation+" --dry-run") })
	}
	require.Contains(t, sh.run("stake delegate --validator v0 --from alice --amount 7 --dry-run"), "7 from alice to (stake pool)")
	sh.run("consumer launch other --app tally --from alice --fund alice=5 --dry-run")
	require.Nil(t, sh.status("other"))

	file := sh.file(sh.run(call + "add 6 --memo six --sign-only --expires-in 2m"))
	shown := sh.json("tx inspect", file)
	require.Subset(t, shown, object{"ledger": "votes", "memo": "six"})
	require.Subset(t, shown.list("operations")[0], object{"kind": "add", "arguments": 6.0})
	sh.run("tx send --dry-run", file)
	require.EqualValues(t, 50, sh.balance("alice", "votes"))
	require.EqualValues(t, 0, sh.json("query total --ledger votes")["answer"])

	sh.run("tx send", file)
	sh.refuse("saved already", "tx send --dry-run", file)
}

func (sh shell) failsWith(cause, line string) bool {
	_, failure, err := sh.try(line)
	require.Error(sh, err)
	return strings.Contains(failure, cause)
}
