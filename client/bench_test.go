package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

// The benchmarks run the node in the same process, so they time both ends.

// busyWorld has that many blocks of 2,000 payments, each to a new account.
func busyWorld(b *testing.B, blocks int) (*world, *client.Ledger) {
	w := foundWorld(b, time.Duration(blocks+10)*time.Second)
	w.Edit(func(n *ledgertest.Network) {
		for block := range blocks {
			for i := range 2000 {
				n.Consumer("quill").Send("alice", pay(chain.ReservedAddress(string([]byte{byte(block), byte(i), byte(i >> 8)})), 1)...)
			}
			n.Step()
		}
	})
	w.Step()
	return w, w.quill().At(w.good.URL)
}

func BenchmarkBalance(b *testing.B) {
	w, quill := busyWorld(b, 50)
	request := []byte(`{"account":"` + bob.String() + `"}`)
	b.Run("unverified", func(b *testing.B) {
		service := api.Dial(api.NewHTTPClient(), w.good.URL)
		for b.Loop() {
			_, err := service.Query(b.Context(), &harborv1.QueryRequest{Name: "balance", RequestJson: string(request)})
			require.NoError(b, err)
		}
	})
	b.Run("verified", func(b *testing.B) {
		for b.Loop() {
			_, err := quill.QueryJSON(b.Context(), app.Balance, request)
			require.NoError(b, err)
		}
		query := &harborv1.QueryRequest{Name: "balance", RequestJson: string(request), Prove: true}
		response, err := api.Dial(api.NewHTTPClient(), w.good.URL).Query(b.Context(), query)
		require.NoError(b, err)
		b.ReportMetric(float64(len(response.Proof)), "proof-bytes")
	})
}

func BenchmarkProveExpiryAtFullLoad(b *testing.B) {
	w, quill := busyWorld(b, 125)
	last, err := quill.Header(b.Context(), 124)
	require.NoError(b, err)
	lost, err := chain.SignTx(quill.Domain().Network, alice, chain.TxBody{Guard: chain.Guard{Expiry: last.Header.Time}, Operations: pay(bob, 1)})
	require.NoError(b, err)
	prove := func() {
		found, err := quill.Transaction(b.Context(), lost.ID, 0)
		require.NoError(b, err)
		require.Equal(b, api.StatusExpired, found.Status)
	}
	for b.Loop() {
		prove()
	}
	size := 0
	w.good.Lie(func(answer proto.Message) { size += proto.Size(answer) })
	prove()
	b.ReportMetric(float64(size)/1e6, "MB-read")
}
