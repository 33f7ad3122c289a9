package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/chain"
)

// The benchmarks fetch the receipt of a saved transaction in two ways, so they time the API alone,
// both of its ends together, without a signature check or a wait for a block.

func savedRequest(b *testing.B) (*served, *harborv1.WatchRequest) {
	s := serve(b, "quill")
	txs := make([]*chain.Tx, 2000)
	for i := range txs {
		txs[i] = s.payment(bob, 1, 0)
	}
	s.save(txs...)
	b.ReportAllocs()
	return s, &harborv1.WatchRequest{Ids: []string{txs[1000].ID.String()}}
}

func BenchmarkReceiptOverAPipeline(b *testing.B) {
	s, request := savedRequest(b)
	stream, err := s.Pipeline(b.Context())
	require.NoError(b, err)
	for b.Loop() {
		require.NoError(b, stream.Send(request))
		require.NoError(b, errorOf(stream.Receive()))
		require.NoError(b, errorOf(stream.Receive()))
	}
}

func BenchmarkReceiptOverACallOfItsOwn(b *testing.B) {
	s, request := savedRequest(b)
	for b.Loop() {
		require.NoError(b, ending(s.Watch(b.Context(), request)))
	}
}
