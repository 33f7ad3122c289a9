package server_test

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/node/server"
	"harbor/internal/storage/blockstore"
)

// An observed node calls a function whenever the server turns to its block store.
type observed struct {
	server.Node
	onRead atomic.Pointer[func()]
}

func (o *observed) Blocks() *blockstore.Store {
	if onRead := o.onRead.Load(); onRead != nil {
		(*onRead)()
	}
	return o.Node.Blocks()
}

func serveObserved(t *testing.T) (*served, *observed) {
	s := serve(t, "quill")
	node := &observed{Node: s.node}
	s.LedgerServiceClient = api.Dial(api.NewHTTPClient(), listen(t, node))
	return s, node
}

func TestReceiptDoesNotWaitForACrowdOfExpiries(t *testing.T) {
	const madeUp = 12 * api.MaxBatch
	s, node := serveObserved(t)
	stream, err := s.Pipeline(t.Context())
	require.NoError(t, err)
	soon, tx := s.payment(bob, 1, 30*time.Second).ID, s.payment(bob, 1, 0)
	request := &harborv1.WatchRequest{Ids: []string{tx.ID.String()}}
	for i := range uint32(madeUp) {
		binary.BigEndian.PutUint32(soon[8:], i)
		if request.Ids = append(request.Ids, soon.String()); len(request.Ids) == api.MaxBatch {
			require.NoError(t, stream.Send(request))
			require.NoError(t, errorOf(stream.Receive()))
			request = new(harborv1.WatchRequest)
		}
	}
	var reads atomic.Int64
	node.onRead.Store(new(func() {
		if reads.Add(1) == 200 {
			assert.Nil(t, s.node.Submit([][]byte{tx.Raw}, false, nil)[0].Err)
			s.pass(chain.Second)
		}
	}))
	s.pass(35 * chain.Second)
	for expired, receipts := 0, 0; receipts == 0 || expired < madeUp-1; {
		progress, err := stream.Receive()
		require.NoError(t, err)
		if len(progress.Receipts) > 0 {
			require.Less(t, expired, api.MaxBatch)
		}
		expired, receipts = expired+len(progress.Expired), receipts+len(progress.Receipts)
	}
}

func TestResentOldTransactionsAreLookedUpAFewAtATime(t *testing.T) {
	s, node := serveObserved(t)
	var txs []*chain.Tx
	for i := range 16 {
		txs = append(txs, s.payment(bob, 1, 0))
		s.save(txs[i])
	}
	s.pass(10 * chain.Second)
	var reading atomic.Int64
	node.onRead.Store(new(func() {
		defer reading.Add(-1)
		assert.LessOrEqual(t, reading.Add(1), int64(2))
		time.Sleep(5 * time.Millisecond)
	}))
	var calls sync.WaitGroup
	for _, tx := range txs {
		calls.Go(func() {
			progress, err := s.Submit(t.Context(), &harborv1.SubmitRequest{Transactions: [][]byte{tx.Raw}, WaitMs: 20_000})
			assert.NoError(t, err)
			assert.Len(t, progress.GetReceipts(), 1)
		})
	}
	calls.Wait()
}
