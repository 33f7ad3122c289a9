package usertest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestARowThatNodesWouldRefuseFailsForGoodAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 1")
	sh.run("transfer send --ledger provider --to-ledger quill --from alice --to alice --amount 100 --wait")
	path := sh.file(fmt.Sprintf("%v,1\nbob,7\n", chain.Abroad))
	for range 2 {
		sh.refuse("row 1 has failed (invalid", "pay --ledger quill --asset provider --from alice --batch", path)
	}
	require.EqualValues(t, 7, sh.json("balance bob --ledger quill --asset provider")["balance"])
}
