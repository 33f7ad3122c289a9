package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func paidWithMemo(t *testing.T, rules uint32, amount uint64) (*client.Client, *client.Receipt) {
	config := ledgertest.Config{Start: chain.TimeOf(time.Now()), Consumers: []string{"quill"}, Rules: rules}
	w := serveWorld(t, servertest.NewOf(t, config))
	w.Run()
	c := w.connect(w.profile(), client.Options{})
	quill := c.Open("quill", 1, 1)
	tx, err := client.Sign(quill.Domain(), alice, client.Draft{Operations: pay(bob, amount), Memo: "order 7"})
	require.NoError(t, err)
	receipt, err := quill.Send(t.Context(), tx)
	require.NoError(t, err)
	require.NoError(t, c.VerifyReceipt(t.Context(), receipt))
	return c, receipt
}

func TestAReceiptWithoutItsMemoAndBodyIsRefused(t *testing.T) {
	t.Parallel()
	for amount, succeeds := range map[uint64]bool{25: true, 2 * ledgertest.Funds: false} {
		c, receipt := paidWithMemo(t, chain.StrictRules, amount)
		require.Equal(t, succeeds, receipt.Succeeded())
		receipt.Memo, receipt.TxBody = "", nil
		require.ErrorContains(t, c.VerifyReceipt(t.Context(), receipt), "memo")
		receipt.Events = receipt.Events[:len(receipt.Events)-1]
		require.ErrorContains(t, c.VerifyReceipt(t.Context(), receipt), "events or proof are false")
	}
}

func TestAMemoLeavesNoEventUnderOlderRules(t *testing.T) {
	t.Parallel()
	_, receipt := paidWithMemo(t, chain.FairRules, 25)
	require.NotContains(t, receipt.Events, chain.Event{Kind: chain.EventHasMemo})
}
