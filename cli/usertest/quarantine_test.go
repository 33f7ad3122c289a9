package usertest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATransactionThatOverflowsTheStackIsRefusedOnceItHasKilledANode(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0 --set block_interval=200ms")
	sh.run("consumer launch votes --app tally --from alice --fund alice=5")
	const call = "tx call --ledger votes --from alice "
	const killed = "overflowed the stack or did not end, and so killed this node"
	var sent []string
	for range 2 {
		sent = append(sent, sh.file(sh.run(call+"add 15 --sign-only --expires-in 2m")))
		// A send may give up while the only node restarts.
		sh.await("the node is back, and refuses it", func() bool {
			_, cause, err := sh.try("tx send", sent[len(sent)-1])
			require.Error(t, err)
			return strings.Contains(cause, killed)
		})
	}
	for _, tx := range sent {
		sh.refuse(killed, "tx send", tx)
	}
	sh.run(call + "add 5")
	require.EqualValues(t, 10, sh.json("query total --ledger votes")["answer"])
}

func TestATransactionThatRunsAwayInItsTrialKillsNoNode(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0 --set block_interval=200ms")
	sh.run("consumer launch votes --app tally --from alice --fund alice=5")
	const call = "tx call --ledger votes --from alice "
	sh.run(call + "add 5")
	pids := func() (all []any) {
		for _, node := range sh.json("devnet nodes").list("nodes") {
			all = append(all, node["pid"])
		}
		return all
	}
	before := pids()
	require.NotContains(t, before, nil)

	sh.refuse("has never held funds", "tx call --ledger votes --from bob paint 1000")
	for _, operation := range []string{"paint 1000", "add 14", "add 17"} {
		sh.refuse("in a trial it overflowed the stack", call+operation)
	}
	sh.run(call + "add 5")
	require.EqualValues(t, 20, sh.json("query total --ledger votes")["answer"])
	require.Equal(t, before, pids())
}
