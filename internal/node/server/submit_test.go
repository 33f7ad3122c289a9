package server_test

import (
	"encoding/binary"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/node/server/servertest"
)

func TestWatchRefusesEachBadOneAndGroupsTheRestByBlock(t *testing.T) {
	s := serve(t, "quill")
	first, second, forged := s.payment(bob, 1, 0), s.payment(bob, 2, 0), s.payment(bob, 3, 0)
	forged.Raw[len(forged.Raw)-40]++
	stream, err := s.Watch(t.Context(), &harborv1.WatchRequest{Transactions: [][]byte{first.Raw, {1, 2}, forged.Raw, second.Raw, first.Raw}})
	require.NoError(t, err)
	answer := next(t, stream)
	require.Equal(t, []string{first.ID.String(), second.ID.String(), first.ID.String()}, answer.Accepted)
	require.Len(t, answer.Refusals, 2)
	require.Equal(t, []any{uint32(1), "", "malformed"}, []any{answer.Refusals[0].Index, answer.Refusals[0].Id, answer.Refusals[0].Code})
	require.Equal(t, []string{forged.ID.String(), "bad_signature"}, []string{answer.Refusals[1].Id, answer.Refusals[1].Code})

	s.network.Step()
	groups := next(t, stream).Receipts
	require.Len(t, groups, 1)
	require.Len(t, groups[0].Results, 2)
	header, err := api.ParseCertifiedHeader(groups[0].Block)
	require.NoError(t, err)
	for _, message := range groups[0].Results {
		result, err := api.ParseProvenResult(message)
		require.NoError(t, err)
		require.NoError(t, result.Verify(&header.Header))
	}
	require.False(t, stream.Receive())
	require.NoError(t, stream.Err())
}

func TestSubmitWaitsOnlyIfAskedAndFindsWhatIsAlreadySaved(t *testing.T) {
	s := serve(t, "quill")
	request := &harborv1.SubmitRequest{Transactions: [][]byte{s.payment(bob, 1, 0).Raw}}
	for _, request.WaitMs = range []uint32{0, 20} {
		progress, err := s.Submit(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, progress.Accepted, 1)
		require.Empty(t, progress.Receipts)
	}
	s.pass(3 * chain.Second)
	request.WaitMs = 30_000
	progress, err := s.Submit(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, uint64(2), progress.Receipts[0].Block.Header.Height)
}

func TestNoReceiptIsMissedWhileBlocksRaceWithRequests(t *testing.T) {
	s := serve(t, "quill")
	stream, err := s.Pipeline(t.Context())
	require.NoError(t, err)
	const count = 400
	go func() {
		for i := range count {
			tx := s.payment(bob, 1, 0)
			_ = stream.Send(&harborv1.WatchRequest{Transactions: [][]byte{tx.Raw}})
			if i%3 == 0 {
				s.network.Step()
			}
		}
		_ = stream.CloseRequest()
	}()
	answers, receipts := 0, 0
	for {
		progress, err := stream.Receive()
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			break
		}
		if progress.AnswersRequest {
			if answers++; answers == count {
				s.network.Step()
			}
		}
		for _, group := range progress.Receipts {
			receipts += len(group.Results)
		}
	}
	require.Equal(t, count, receipts)
}

func TestExpiredTakesABlockLaterThanTheExpiry(t *testing.T) {
	s := serve(t, "quill")
	s.node.Behave(servertest.Conduct{Swallowing: true})
	tx := s.payment(bob, 1, 10*time.Millisecond)
	stream, err := s.Watch(t.Context(), &harborv1.WatchRequest{Ids: []string{tx.ID.String()}})
	require.NoError(t, err)
	next(t, stream)
	time.Sleep(20 * time.Millisecond)
	require.Equal(t, api.StatusUnknown, s.statusOf(tx.ID))
	s.network.Step()
	require.Equal(t, []string{tx.ID.String()}, next(t, stream).Expired)
	require.Equal(t, api.StatusExpired, s.statusOf(tx.ID))
}

func TestNodeThatLacksBlocksNeverSaysExpired(t *testing.T) {
	s := serve(t, "quill")
	tx := s.payment(bob, 1, 0)
	s.save(tx)
	s.pass(2 * chain.Minute)
	require.Equal(t, api.StatusSucceeded, s.statusOf(tx.ID))

	fromSnapshot := serveNode(t, s.network, s.network.NewNode("quill", 10))
	require.Equal(t, api.StatusUnknown, fromSnapshot.statusOf(tx.ID))
	stream, err := fromSnapshot.Watch(t.Context(), &harborv1.WatchRequest{Ids: []string{tx.ID.String()}})
	require.NoError(t, err)
	next(t, stream)
	require.Equal(t, []string{tx.ID.String()}, next(t, stream).Unknown)
	require.NoError(t, s.node.Blocks().Prune(10))
	require.Equal(t, api.StatusUnknown, s.statusOf(tx.ID))
}

func TestStatusWaitsForTheBlock(t *testing.T) {
	s := serve(t, "quill")
	tx := s.payment(bob, 25, 0)
	s.node.Submit([][]byte{tx.Raw}, false, nil)
	require.Equal(t, api.StatusPending, s.statusOf(tx.ID))
	defer time.AfterFunc(50*time.Millisecond, s.network.Step).Stop()
	response, err := s.GetTransaction(t.Context(), &harborv1.GetTransactionRequest{Id: tx.ID.String(), WaitMs: 30_000})
	require.NoError(t, err)
	require.Equal(t, api.StatusSucceeded, response.Status)
	require.JSONEq(t, `{"to":"`+bob.String()+`","amount":25}`, response.Transaction.Operations[0].ArgumentsJson)
}

func TestWatchedIDsAreBoundedAndMadeUpOnesCrowdOutNoOtherCaller(t *testing.T) {
	s := serve(t, "quill")
	type pipeline = connect.BidiStreamForClientSimple[harborv1.WatchRequest, harborv1.Progress]
	fill := func(from harborv1.LedgerServiceClient, tag byte) (*pipeline, error) {
		stream, err := from.Pipeline(t.Context())
		for batch := 0; batch < 64 && err == nil; batch++ {
			request := new(harborv1.WatchRequest)
			for i := range api.MaxBatch {
				id := chain.TxID{0: 0xee, 31: tag}
				binary.BigEndian.PutUint32(id[8:], uint32(batch*api.MaxBatch+i))
				request.Ids = append(request.Ids, id.String())
			}
			// Receive tells why a stream has ended.
			_ = stream.Send(request)
			_, err = stream.Receive()
		}
		return stream, err
	}
	full, err := fill(s, 0)
	require.NoError(t, err)
	tx := s.payment(bob, 1, 0)
	require.NoError(t, full.Send(&harborv1.WatchRequest{Transactions: [][]byte{tx.Raw}}))
	progress, err := full.Receive()
	require.NoError(t, err)
	require.Equal(t, api.RefusedPoolFull, progress.Refusals[0].Code)
	require.False(t, s.node.Pending(tx.ID))

	for tag := byte(1); err == nil; tag++ {
		require.Less(t, tag, byte(8))
		_, err = fill(s, tag)
	}
	requireRefusal(t, err, connect.CodeResourceExhausted, "ask another node")
	other := api.Dial(api.NewHTTPClient(), s.url)
	require.NoError(t, errorOf(fill(other, 9)))
	progress, err = other.Submit(t.Context(), &harborv1.SubmitRequest{Transactions: [][]byte{tx.Raw}, WaitMs: 1})
	require.NoError(t, err)
	require.Len(t, progress.Accepted, 1)
}
