package server_test

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func (s *served) delegate() {
	s.network.Edit(func(n *ledgertest.Network) {
		n.Do("alice", provider.Delegate.With(provider.StakeChange{Validator: "v1", Amount: 100}))
		n.Step()
	})
}

func TestStatusShowsHowFarAConsumerFollowsTheProvider(t *testing.T) {
	s := serve(t, "quill")
	status := func() *harborv1.GetStatusResponse {
		response, err := s.GetStatus(t.Context(), &harborv1.GetStatusRequest{})
		require.NoError(t, err)
		return response
	}
	before := status()
	s.delegate()
	after := status()
	require.Equal(t, []string{"quill", api.StateRunning}, []string{after.Name, after.State})
	require.Equal(t, before.Updates+1, after.Updates)
	require.Greater(t, after.ProviderHeight, before.ProviderHeight)
	require.Greater(t, after.LeaseEndMs, before.LeaseEndMs)
	s.node.Behave(servertest.Conduct{Refusal: &engine.Refusal{Code: engine.RefusedHalted}})
	require.Equal(t, api.StateHalted, status().State)
}

func TestQueryWaitsForItsHeightAndNeverAnswersFromBelow(t *testing.T) {
	s := serve(t, "quill")
	request := &harborv1.QueryRequest{Name: "balance", RequestJson: `{"account":"` + bob.String() + `"}`, MinHeight: 2, Prove: true}
	requireRefusal(t, errorOf(s.Query(t.Context(), request)), connect.CodeUnavailable, "must be from 2 or later")
	s.node.Submit([][]byte{s.payment(bob, 25, 0).Raw}, false, nil)
	defer time.AfterFunc(20*time.Millisecond, s.network.Step).Stop()
	response, err := s.Query(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, "1000000025", response.AnswerJson)
	require.Equal(t, uint64(2), response.Block.Header.Height)

	request.KnownHeight = 2
	response, err = s.Query(t.Context(), request)
	require.NoError(t, err)
	require.Nil(t, response.Block)
	require.NotEmpty(t, response.Proof)

	s.node.Behave(servertest.Conduct{CatchingUp: true})
	requireRefusal(t, errorOf(s.Query(t.Context(), request)), connect.CodeUnavailable, "catching up")
}

func TestEventStreamResumesAndReportsProgressWithoutMatches(t *testing.T) {
	s := serve(t, "quill")
	s.save(s.payment(bob, 1, 0), s.payment(ledgertest.Address("carol"), 2, 0), s.payment(bob, 3, 0))
	request := &harborv1.StreamEventsRequest{Account: bob.String(), After: &harborv1.Cursor{Height: 2, Index: 1, LedgerId: 1}, Follow: true}
	stream, err := s.StreamEvents(t.Context(), request)
	require.NoError(t, err)
	page := next(t, stream)
	require.Len(t, page.Events, 1)
	require.Equal(t, []uint64{3, 3, 3}, []uint64{page.Events[0].Event.Amount, uint64(page.Events[0].Cursor.Index), page.Cursor.Height})
	s.network.Step()
	page = next(t, stream)
	require.Empty(t, page.Events)
	require.Equal(t, uint64(4), page.Cursor.Height)
}

func TestEventsHaveTheirMemosAndACursorServesOnlyItsLedger(t *testing.T) {
	s := serve(t, "quill")
	draft := client.Draft{Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: bob, Amount: 1})}, Memo: "order 7"}
	tx, err := client.Sign(s.node.Genesis().Domain, ledgertest.Key("alice"), draft)
	require.NoError(t, err)
	s.save(s.payment(ledgertest.Address("carol"), 2, 0), tx)
	stream, err := s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{Account: bob.String()})
	require.NoError(t, err)
	page := next(t, stream)
	require.Equal(t, "order 7", page.Events[0].Memo)
	require.Equal(t, []uint32{1, 1}, []uint32{page.Events[0].Cursor.LedgerId, page.Cursor.LedgerId})

	page.Cursor.LedgerId = 2
	requireRefusal(t, ending(s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{After: page.Cursor})), connect.CodeFailedPrecondition, "from ledger 2")
}

func TestLargeBlocksEventsComeInPartsWhoseCursorsResume(t *testing.T) {
	s := serve(t, "quill")
	txs := make([]*chain.Tx, 1001)
	for i := range txs {
		txs[i] = s.payment(bob, 1, 0)
	}
	s.save(txs...)
	stream, err := s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{})
	require.NoError(t, err)
	first := next(t, stream)
	require.Len(t, first.Events, 1000)
	resumed, err := s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{After: first.Cursor})
	require.NoError(t, err)
	require.Equal(t, txs[1000].ID.String(), next(t, resumed).Events[0].Id)
	require.False(t, resumed.Receive())
}

func TestABlockWithMoreEventsThanAStreamMayHoldComesWholeAndInOrder(t *testing.T) {
	s := serve(t, "quill")
	pay := payments.Pay.With(payments.Payment{To: bob, Amount: 1})
	const txs = 4001
	s.network.Edit(func(n *ledgertest.Network) {
		for range txs {
			n.Consumer("quill").Send("alice", slices.Repeat([]chain.Operation{pay}, chain.MaxOperations)...)
		}
		n.Step()
	})
	stream, err := s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{})
	require.NoError(t, err)
	var seen uint32
	for seen < txs*chain.MaxOperations {
		message := next(t, stream)
		for _, event := range message.Events {
			seen++
			require.Equal(t, seen, event.Cursor.Index)
		}
		require.Equal(t, seen == txs*chain.MaxOperations, message.Cursor.Height > message.Events[0].Cursor.Height)
	}
}

func TestFullPagesOfBlocksFollowOneAnother(t *testing.T) {
	s := serve(t, "quill")
	for range 10 {
		txs := make([]*chain.Tx, 2500)
		for i := range txs {
			txs[i] = s.payment(bob, 1, 0)
		}
		s.save(txs...)
	}
	pages := 0
	for height := uint64(1); height <= s.node.Blocks().Last(); pages++ {
		page, err := s.GetBlocks(t.Context(), &harborv1.GetBlocksRequest{FromHeight: height, WithBody: true, WithResults: true})
		require.NoError(t, err)
		require.NotEmpty(t, page.Blocks[0].Signers)
		for _, block := range page.Blocks {
			certified, err := api.ParseCertifiedHeader(block.Block)
			require.NoError(t, err)
			require.Equal(t, height, certified.Header.Height)
			require.True(t, chain.HashBody(block.Body) == certified.Header.Body && certified.Header.CommitsTo(block.Results))
			height++
		}
	}
	require.Equal(t, 3, pages)
}

func TestPrunedAndNotYetFetchedAreToldApart(t *testing.T) {
	s := serve(t, "quill")
	s.pass(10 * chain.Second)
	fromSnapshot := serveNode(t, s.network, s.network.NewNode("quill", 8))
	require.NoError(t, s.node.Blocks().Prune(8))
	request := &harborv1.StreamEventsRequest{After: &harborv1.Cursor{Height: 3, LedgerId: 1}}
	requireRefusal(t, ending(s.StreamEvents(t.Context(), request)), connect.CodeOutOfRange, "has pruned block 3, and holds those from 8")
	requireRefusal(t, ending(fromSnapshot.StreamEvents(t.Context(), request)), connect.CodeUnavailable, "has not fetched block 3 yet")
	requireRefusal(t, errorOf(s.GetHeader(t.Context(), &harborv1.GetHeaderRequest{SinceMs: 1})), connect.CodeOutOfRange, "pruned")
}

func TestHeadersStreamInOrderAndAreFoundByTime(t *testing.T) {
	s := serve(t, "quill")
	stream, err := s.StreamHeaders(t.Context(), &harborv1.StreamHeadersRequest{FromHeight: 1})
	require.NoError(t, err)
	s.pass(6 * chain.Second)
	for height := uint64(1); height <= 7; height++ {
		header := next(t, stream).Block.Header
		require.Equal(t, height, header.Height)
		for _, since := range []uint64{header.TimeMs - 1, header.TimeMs} {
			found, err := s.GetHeader(t.Context(), &harborv1.GetHeaderRequest{SinceMs: since})
			require.NoError(t, err)
			require.Equal(t, height, found.Block.Header.Height)
		}
	}
}

func TestPageOfBlocksNamesEachSetOnce(t *testing.T) {
	s := serve(t, "provider")
	s.delegate()
	s.network.Step()
	page, err := s.GetBlocks(t.Context(), &harborv1.GetBlocksRequest{FromHeight: 1})
	require.NoError(t, err)
	var sent []int
	for _, block := range page.Blocks {
		sent = append(sent, len(block.Signers))
	}
	require.Equal(t, []int{4, 0, 4, 0}, sent)
	for height, power := range map[uint64]uint64{2: 1000, 3: 1100, 0: 1100} {
		set, err := s.GetValidators(t.Context(), &harborv1.GetValidatorsRequest{Height: height})
		require.NoError(t, err)
		require.Equal(t, power, set.Validators[1].Power)
	}
}

func TestBlockIsDecodedAPageAtATime(t *testing.T) {
	s := serve(t, "quill")
	s.delegate()
	packet, err := s.GetBlock(t.Context(), &harborv1.GetBlockRequest{Height: 2})
	require.NoError(t, err)
	require.Contains(t, packet.DeliveriesJson[0], `"packet"`)
	txs := []*chain.Tx{s.payment(bob, 1, 0), s.payment(bob, 2, 0), s.payment(bob, 3, 0)}
	s.save(txs...)
	block, err := s.GetBlock(t.Context(), &harborv1.GetBlockRequest{FromIndex: 1, Count: 1})
	require.NoError(t, err)
	require.Len(t, block.Transactions, 1)
	require.Equal(t, []string{txs[1].ID.String(), txs[1].ID.String()}, []string{block.Transactions[0].Id, block.Results[0].Id})
	require.Equal(t, block.Block.Header.Height-1, block.Attendance.Height)
}

func TestAttendanceMarksWhoWasAbsent(t *testing.T) {
	s := serve(t, "quill")
	s.network.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Absent = []string{"v2"}
		n.Run(2 * chain.Second)
		n.Consumer("quill").Absent = nil
		n.Run(2 * chain.Second)
	})
	response, err := s.GetAttendance(t.Context(), &harborv1.GetAttendanceRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"++++", "+--+"}, []string{response.Validators[1].Marks, response.Validators[2].Marks})
	require.Equal(t, []uint32{4, 2}, []uint32{response.Validators[2].Due, response.Validators[2].Attended})
}

func TestLogLeadsToWhereTheConsumersInboxStands(t *testing.T) {
	s := serve(t, "provider")
	s.delegate()
	s.delegate()
	log, err := s.GetLog(t.Context(), &harborv1.GetLogRequest{})
	require.NoError(t, err)
	end, err := api.ParseLogEnd(log.Before)
	require.NoError(t, err)
	for _, entry := range log.Entries {
		end = end.Append(entry)
	}
	inbox, err := serveNode(t, s.network, s.network.NewNode("quill", 1)).GetInbox(t.Context(), &harborv1.GetInboxRequest{WithTrusted: true})
	require.NoError(t, err)
	require.Equal(t, []string{end.Hash.String(), end.Hash.String()}, []string{log.End.Hash, inbox.Log.Hash})
	require.Equal(t, uint64(1200), inbox.Trusted[1].Power)
}

func TestAHaltedNodeThatIsNotCurrentTellsARelayWhereItStands(t *testing.T) {
	s := serve(t, "quill")
	s.node.Behave(servertest.Conduct{CatchingUp: true, Wanted: true})
	turn, err := s.WaitTurn(t.Context(), &harborv1.WaitTurnRequest{})
	require.NoError(t, err)
	require.True(t, turn.Halted)
	_, err = s.GetInbox(t.Context(), &harborv1.GetInboxRequest{})
	require.NoError(t, err)
}

func TestWaitTurnEndsForAnUnservedHeightOrNewEvidence(t *testing.T) {
	s := serve(t, "quill")
	await := func(request *harborv1.WaitTurnRequest, cause func()) *harborv1.WaitTurnResponse {
		request.WaitMs = 30_000
		defer time.AfterFunc(20*time.Millisecond, cause).Stop()
		turn, err := s.WaitTurn(t.Context(), request)
		require.NoError(t, err)
		return turn
	}
	turn := await(&harborv1.WaitTurnRequest{}, func() { s.node.Behave(servertest.Conduct{Wanted: true}) })
	require.True(t, turn.Wanted)
	require.Equal(t, turn.Height+1, await(&harborv1.WaitTurnRequest{ServedHeight: turn.Height}, s.network.Step).Height)
	turn = await(&harborv1.WaitTurnRequest{ServedHeight: 100}, func() { s.node.Behave(servertest.Conduct{Evidence: []*chain.Evidence{{Ledger: 1}}}) })
	require.Len(t, turn.Evidence, 1)
	require.NotEmpty(t, turn.EvidenceDigest)
}
