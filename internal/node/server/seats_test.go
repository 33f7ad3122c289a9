package server_test

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/api"
	v1 "harbor/api/harborv1"
	"harbor/chain"
)

func (s *served) submitAndWait(tx *chain.Tx) (*v1.Progress, error) {
	return s.Submit(s.t.Context(), &v1.SubmitRequest{Transactions: [][]byte{tx.Raw}, WaitMs: uint32(api.MaxWait.Milliseconds())})
}

// The budget alone has room for under 2,000 calls, and the smallest machine has 2,048 seats beside it.
func TestThousandsOfCallersEachAwaitTheirOwnPayment(t *testing.T) {
	const callers, atOnce = 2600, 100
	s := serve(t, "quill")
	var calls sync.WaitGroup
	var receipts atomic.Int64
	for range callers / atOnce {
		txs := make([]*chain.Tx, atOnce)
		for i := range txs {
			txs[i] = s.payment(bob, 1, 0)
			calls.Go(func() {
				progress, err := s.submitAndWait(txs[i])
				if assert.NoError(t, err) {
					receipts.Add(int64(len(progress.Receipts)))
				}
			})
		}
		for _, tx := range txs {
			require.Eventually(t, func() bool { return s.node.Pending(tx.ID) || t.Failed() }, time.Minute, time.Millisecond)
		}
	}
	s.network.Step()
	calls.Wait()
	require.EqualValues(t, callers, receipts.Load())
}

func TestAConnectionThatMustGiveWayFirstHearsWhatWasTaken(t *testing.T) {
	s := serve(t, "quill")
	request, id := new(v1.WatchRequest), s.payment(bob, 1, 0).ID
	for i := range uint32(api.MaxBatch) {
		binary.BigEndian.PutUint32(id[8:], i)
		request.Ids = append(request.Ids, id.String())
	}
	hold := func(service v1.LedgerServiceClient, calls int) (last *connect.ServerStreamForClient[v1.Progress]) {
		for range calls {
			var err error
			last, err = service.Watch(t.Context(), request)
			require.NoError(t, err)
			next(t, last)
		}
		return last
	}
	greedy, tx := hold(s, 150), s.payment(bob, 1, 0)
	answers := make(chan *v1.Progress)
	go func() {
		progress, err := s.submitAndWait(tx)
		assert.NoError(t, err)
		answers <- progress
	}()
	require.Eventually(t, func() bool { return s.node.Pending(tx.ID) }, time.Minute, time.Millisecond)

	other := api.Dial(api.NewHTTPClient(), s.url)
	hold(other, 40)
	// The payment has earned the connection two more calls.
	for range 2 {
		require.NoError(t, errorOf(s.Submit(t.Context(), new(v1.SubmitRequest))))
	}
	unwanted := s.payment(bob, 1, 0)
	requireRefusal(t, errorOf(s.submitAndWait(unwanted)), connect.CodeResourceExhausted, "finish some calls")
	require.False(t, s.node.Pending(unwanted.ID))

	hold(other, 45)
	require.Equal(t, []string{tx.ID.String()}, (<-answers).GetAccepted())
	require.Error(t, ending(greedy, nil))
}
