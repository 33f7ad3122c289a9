package api_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
)

// BenchmarkReceipts times both ends of both forms, for a client that has a fifth of a block's payments.
func BenchmarkReceipts(b *testing.B) {
	const payments, own = 10_000, 2000
	from, to := chain.ReservedAddress("from"), chain.ReservedAddress("to")
	results, indexes := make([][]byte, payments+1), make([]uint32, own)
	for i := range results {
		events := []chain.Event{{Kind: chain.EventFee, From: from, To: to, Amount: 1}, {Kind: chain.EventTransfer, From: from, To: to, Amount: uint64(i)}}
		results[i] = codec.Encode(&chain.Result{Events: events})
	}
	for i, index := range rand.Perm(payments)[:own] {
		indexes[i] = uint32(index)
	}
	slices.Sort(indexes)
	tree := chain.NewResultTree(results)
	header := &chain.Header{TxCount: payments, Results: tree.Root()}
	for _, compact := range []bool{false, true} {
		var sent []byte
		b.Run(fmt.Sprintf("compact=%v/node", compact), func(b *testing.B) {
			for b.Loop() {
				group := new(harborv1.Receipts)
				if compact {
					group = api.CompactReceipts(nil, results, tree, indexes)
				}
				for _, index := range indexes[len(group.Indexes):] {
					result, _ := codec.DecodeShared[chain.Result](results[index])
					group.Results = append(group.Results, api.ProvenResult(&chain.ProvenResult{Result: result, Index: index, Proof: tree.Prove(index)}))
				}
				sent, _ = proto.Marshal(group)
			}
			b.ReportMetric(float64(len(sent))/own, "bytes/receipt")
		})
		b.Run(fmt.Sprintf("compact=%v/client", compact), func(b *testing.B) {
			for b.Loop() {
				group := new(harborv1.Receipts)
				require.NoError(b, proto.Unmarshal(sent, group))
				if compact {
					_, err := api.VerifyCompactReceipts(group, header)
					require.NoError(b, err)
				}
				for _, message := range group.Results {
					result, err := api.ParseProvenResult(message)
					require.NoError(b, err)
					require.NoError(b, result.Verify(header))
				}
			}
		})
	}
}
