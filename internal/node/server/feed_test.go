package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestStreamIsToldWhenTheNodeStopsAndStartsBeingCurrent(t *testing.T) {
	s := serve(t, "quill")
	stream, err := s.Watch(t.Context(), &harborv1.WatchRequest{Transactions: [][]byte{s.payment(bob, 1, 0).Raw}})
	require.NoError(t, err)
	require.False(t, next(t, stream).CatchingUp)
	s.node.Behave(servertest.Conduct{CatchingUp: true})
	require.True(t, next(t, stream).CatchingUp)
	s.node.Behave(servertest.Conduct{})
	require.False(t, next(t, stream).CatchingUp)
}

func TestStreamGetsHeartbeatsNoFasterThanTheLeastInterval(t *testing.T) {
	s := serve(t, "quill")
	start := time.Now()
	stream, err := s.Watch(t.Context(), &harborv1.WatchRequest{Transactions: [][]byte{s.payment(bob, 1, 0).Raw}, HeartbeatMs: 1})
	require.NoError(t, err)
	require.True(t, next(t, stream).AnswersRequest)
	for range 3 {
		require.Equal(t, uint64(1), next(t, stream).Height)
	}
	require.GreaterOrEqual(t, time.Since(start), 300*time.Millisecond)
}

func TestCallIsToldOfATransactionThatLeftThePool(t *testing.T) {
	s := serve(t, "quill")
	first := s.payment(bob, 1, 20*time.Second)
	draft := client.Draft{Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: bob, Amount: 1})}, After: &first.ID}
	second, err := client.Sign(s.node.Genesis().Domain, ledgertest.Key("alice"), draft)
	require.NoError(t, err)
	s.node.Behave(servertest.Conduct{Swallowing: true})
	stream, err := s.Watch(t.Context(), &harborv1.WatchRequest{Transactions: [][]byte{second.Raw}})
	require.NoError(t, err)
	require.Len(t, next(t, stream).Accepted, 1)
	s.node.Behave(servertest.Conduct{})
	s.pass(30 * chain.Second)
	require.Equal(t, []string{second.ID.String()}, next(t, stream).Dropped)
	require.NoError(t, ending(stream, nil))
	progress, err := s.Submit(t.Context(), &harborv1.SubmitRequest{Transactions: [][]byte{second.Raw}})
	require.NoError(t, err)
	require.Equal(t, engine.RefusedAfter, progress.Refusals[0].Code)
}

func TestANodeThatLacksASavedTransactionsBlockDoesNotCallItDropped(t *testing.T) {
	s := serve(t, "quill")
	tx := s.payment(bob, 1, time.Minute)
	s.save(tx)
	s.pass(3 * chain.Second)
	fromSnapshot := serveNode(t, s.network, s.network.NewNode("quill", s.node.Blocks().Last()))
	stream, err := fromSnapshot.Watch(t.Context(), &harborv1.WatchRequest{Transactions: [][]byte{tx.Raw}})
	require.NoError(t, err)
	require.Len(t, next(t, stream).Accepted, 1)
	s.pass(chain.Second)
	progress := next(t, stream)
	require.Empty(t, progress.Dropped)
	require.Equal(t, []string{tx.ID.String()}, progress.Unknown)
}
