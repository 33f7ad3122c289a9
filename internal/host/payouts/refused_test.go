package payouts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/node/server/servertest"
)

func TestARowThatOnlyTheNodesFindInvalidEndsNoRun(t *testing.T) {
	n := servertest.New(t, 0)
	c := clientOf(t, n, map[string]*servertest.Port{"quill": n.Serve("quill")})
	n.Run()
	quill, order := c.Open("quill", 1, 1), toBob(n.Checkpoint().Network, 1, 2)
	b, err := Open(t.Context(), home.Home(t.TempDir()), order, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, b.Close()) }()
	require.NoError(t, b.Pay(t.Context(), quill, func(p *Payment) (*chain.Tx, error) {
		if p.Row == 1 {
			return client.Sign(quill.Domain(), alice, client.Draft{Operations: []chain.Operation{{Kind: "pay"}}})
		}
		return signerOf(order, 0)(p)
	}, func() {}))
	require.NoError(t, b.Settle(t.Context(), c, quill))
	require.ErrorContains(t, b.Payments[0].Refusal, api.RefusedOperation)
	require.True(t, b.Payments[1].IsPaid())
	require.Empty(t, b.due(), "a refusal proves nothing, so the row is not signed afresh")
}
