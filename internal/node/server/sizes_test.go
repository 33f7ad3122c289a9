package server_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

var manyPayments = slices.Repeat([]chain.Operation{payments.Pay.With(payments.Payment{To: bob, Amount: 1})}, chain.MaxOperations)

// dialAsGRPC gives a client that takes what gRPC's own libraries do by default.
func dialAsGRPC(url string) harborv1.LedgerServiceClient {
	return harborv1.NewLedgerServiceClient(api.NewHTTPClient(), url, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
}

func TestAPageFitsGRPCsDefaultLimitIfItsFirstBlockDoes(t *testing.T) {
	s := serve(t, "quill")
	// The first leaves a page open, and the second fits a message only by itself.
	for _, txs := range []int{700, 2700} {
		s.network.Edit(func(n *ledgertest.Network) {
			for range txs {
				n.Consumer("quill").Send("alice", manyPayments...)
			}
			n.Step()
		})
	}
	node, last := dialAsGRPC(s.network.ServeIndexed("quill", 1).URL), s.node.Blocks().Last()

	t.Run("blocks", func(t *testing.T) {
		for _, want := range [][]uint64{{1, last - 1}, {last, last}} {
			page, err := node.GetBlocks(t.Context(), &harborv1.GetBlocksRequest{FromHeight: want[0], WithBody: true, WithResults: true})
			require.NoError(t, err)
			require.Equal(t, want, []uint64{page.Blocks[0].Block.Header.Height, page.Blocks[len(page.Blocks)-1].Block.Header.Height})
		}
	})
	t.Run("history", func(t *testing.T) {
		for _, want := range [][]uint64{{1, last - 1}, {last, last}} {
			page, err := node.GetHistory(t.Context(), &harborv1.GetHistoryRequest{Account: bob.String(), FromHeight: want[0]})
			require.NoError(t, err)
			require.Len(t, page.Blocks, 1)
			require.Equal(t, []uint64{want[1], want[1]}, []uint64{page.ToHeight, page.Blocks[0].Results.Block.Header.Height})
		}
	})
}

func TestALargeBlocksReceiptsComeInMessagesThatFitGRPCsDefaultLimit(t *testing.T) {
	s := serve(t, "quill")
	stream, err := dialAsGRPC(s.url).Pipeline(t.Context())
	require.NoError(t, err)
	defer stream.CloseRequest() //nolint:errcheck // The test is over.
	awaited := map[string]bool{}
	for range 2 {
		request := new(harborv1.WatchRequest)
		for range api.MaxBatch {
			tx, err := client.Sign(s.node.Genesis().Domain, ledgertest.Key("alice"), client.Draft{Operations: manyPayments})
			require.NoError(t, err)
			request.Transactions, awaited[tx.ID.String()] = append(request.Transactions, tx.Raw), true
		}
		require.NoError(t, stream.Send(request))
		require.NoError(t, errorOf(stream.Receive()))
	}
	// Others' payments lengthen each proof.
	others := make([]*chain.Tx, 16_000)
	for i := range others {
		others[i] = s.payment(bob, 1, 0)
	}
	s.save(others...)
	for len(awaited) > 0 {
		progress, err := stream.Receive()
		require.NoError(t, err)
		for _, group := range progress.Receipts {
			for _, proven := range group.Results {
				require.True(t, awaited[proven.Result.Id])
				delete(awaited, proven.Result.Id)
			}
		}
	}
}
