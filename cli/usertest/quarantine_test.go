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
	var sent []string
	for range 2 {
		sent = append(sent, sh.file(sh.run(call+"add 14 --sign-only --expires-in 2m")))
		// A send may give up while the only node restarts.
		sh.await("the node is back, and refuses it", func() bool {
			_, cause, err := sh.try("tx send", sent[len(sent)-1])
			require.Error(t, err)
			return strings.Contains(cause, "overflowed the stack")
		})
	}
	for _, tx := range sent {
		sh.refuse("overflowed the stack", "tx send", tx)
	}
	sh.run(call + "add 5")
	require.EqualValues(t, 10, sh.json("query total --ledger votes")["answer"])
}
