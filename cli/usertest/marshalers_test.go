package usertest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
)

func TestASavedTransactionIsReadThoughItsMarshalerRecursesOrNeverReturns(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0 --set block_interval=200ms")
	sh.run("consumer launch votes --app tally --from alice --fund alice=5")
	nodes := sh.json("devnet nodes").list("nodes")
	node := api.Dial(api.NewHTTPClient(), nodes[slices.IndexFunc(nodes, func(n object) bool { return n["ledger"] == "votes" })]["api"].(string))
	for _, c := range []struct{ colour, shown string }{{"0", ""}, {"1", ""}, {"365", "3"}} {
		id := sh.json("tx call --ledger votes --from alice paint " + c.colour)["id"].(string)
		// A busy node may leave out sound arguments too.
		sh.await("both reads show the arguments", func() bool {
			tx, err := node.GetTransaction(t.Context(), &harborv1.GetTransactionRequest{Id: id})
			require.NoError(t, err)
			block, err := node.GetBlock(t.Context(), &harborv1.GetBlockRequest{Height: tx.Block.Header.Height})
			require.NoError(t, err)
			return tx.Transaction.Operations[0].ArgumentsJson == c.shown && block.Transactions[0].Operations[0].ArgumentsJson == c.shown
		})
		if c.colour != "1" {
			sh.await("the builder's own command shows them too", func() bool {
				out, warning, err := sh.try("--json tx show --ledger votes " + id)
				require.NoError(t, err, warning)
				shown := sh.parse(out).list("operations")[0]["arguments"]
				require.Equal(t, shown == nil, strings.Contains(warning, `The arguments of "paint" are left out`), warning)
				return fmt.Sprint(shown) == cmp.Or(c.shown, "<nil>")
			})
		}
	}
}
