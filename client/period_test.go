package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

// newSparseHistory pays bob 20 in block 20, 40 in block 40 and so on, and returns the time of each block.
func newSparseHistory(t *testing.T) (*world, func(height uint64) chain.Time) {
	w, times := newWorld(t, 0), map[uint64]chain.Time{}
	w.Edit(func(n *ledgertest.Network) {
		for quill := n.Consumer("quill"); quill.Head().Height < 110; times[quill.Head().Height] = quill.Head().Time {
			if next := quill.Head().Height + 1; next%20 == 0 {
				quill.Send("alice", pay(bob, next)...)
			}
			n.Step()
		}
	})
	return w, func(height uint64) chain.Time { return times[height] }
}

func TestAStatementGivesNoBalanceForATimeToCome(t *testing.T) {
	w, at := newSparseHistory(t)
	request := client.StatementRequest{Account: bob, Period: client.Period{Since: at(110).Add(chain.Day)}}
	var listed []client.Entry
	for entries, err := range client.Statement(t.Context(), w.quill().At(w.ServeIndexed("quill", 110).URL), request) {
		require.NoError(t, err)
		listed = append(listed, entries...)
	}
	require.Len(t, listed, 1)
	require.Equal(t, at(110), listed[0].Time)
}

func TestAPeriodGivesExactlyItsEventsAndTheirBalances(t *testing.T) {
	w, at := newSparseHistory(t)
	indexed := w.ServeIndexed("quill", 110)
	var blocksRead atomic.Int64
	lieIn(func(r *harborv1.GetBlocksResponse) { blocksRead.Add(int64(len(r.Blocks))) })(indexed)
	for period, want := range map[client.Period][]uint64{
		{}:                                     {0, 20, 40, 60, 80, 100},
		{Since: at(40), Until: at(80)}:         {20, 40, 60},
		{Since: at(40) + 1, Until: at(80) + 1}: {60, 60, 80},
		{Since: 1, Until: at(21)}:              {0, 20},
		{Since: at(100)}:                       {200, 100},
		{Since: at(110) + 1}:                   {300},
		{Until: 1}:                             {0},
	} {
		for _, trusts := range []bool{false, true} {
			quill, balance, listed := w.quill().At(indexed.URL), uint64(0), []uint64{}
			blocksRead.Store(0)
			for entries, err := range client.Statement(t.Context(), quill, client.StatementRequest{Account: bob, Period: period, TrustIndex: trusts}) {
				require.NoError(t, err)
				for _, entry := range entries {
					balance, listed = balance+entry.Amount, append(listed, entry.Amount%ledgertest.Funds)
					require.Equal(t, balance, entry.Balance)
				}
			}
			require.Equal(t, want, listed, "%+v", period)

			listed = listed[:0]
			for page, err := range quill.Events(t.Context(), client.EventFilter{Account: bob, OneLedger: true, Period: period, TrustIndex: trusts}) {
				require.NoError(t, err)
				for _, event := range page.Events {
					listed = append(listed, event.Amount)
					header, err := quill.Header(t.Context(), event.Amount)
					require.NoError(t, err)
					require.Equal(t, client.Cursor{Height: event.Amount, Index: 1, Ledger: 1, Mark: header.Header.Hash().Mark()}, event.Cursor)
				}
			}
			require.Equal(t, want[1:], listed, "%+v", period)
			if trusts {
				require.LessOrEqual(t, blocksRead.Load(), int64(11), "the results and the body of five blocks, and the last block")
			} else if period.Since >= at(100) {
				require.Less(t, blocksRead.Load(), int64(40), "%+v", period)
			}
		}
	}
}

func TestAPeriodsOpeningBalanceIsProvenBeforeItIsGiven(t *testing.T) {
	w, at := newSparseHistory(t)
	indexed := w.ServeIndexed("quill", 110)
	lieIn(func(r *harborv1.GetHistoryResponse) { r.Blocks = r.Blocks[:1] })(indexed)
	var failure error
	for entries, err := range client.Statement(t.Context(), w.quill().At(indexed.URL), client.StatementRequest{Account: bob, Period: client.Period{Since: at(40), Until: at(50)}}) {
		require.Empty(t, entries)
		failure = err
	}
	require.ErrorContains(t, failure, "left something out")
}

func TestDeniedHeadersMoveNoEdgeOfAStatement(t *testing.T) {
	w, at := newSparseHistory(t)
	indexed := w.ServeIndexed("quill", 110)
	denying := serveProxy(t, func(answer http.ResponseWriter, r *http.Request) string {
		encoded, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(encoded))
		var asked harborv1.GetHeaderRequest
		if r.URL.Path != harborv1.LedgerServiceGetHeaderProcedure || proto.Unmarshal(encoded, &asked) != nil || asked.Height < 10 {
			return indexed.URL
		}
		assert.NoError(t, connect.NewErrorWriter().Write(answer, r, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))))
		return ""
	})
	for _, period := range []client.Period{{Until: at(81)}, {Since: at(41)}} {
		var failure error
		for entries, err := range client.Statement(t.Context(), w.quill().At(denying), client.StatementRequest{Account: bob, Period: period}) {
			require.Empty(t, entries, "%+v", period)
			failure = err
		}
		require.ErrorContains(t, failure, "is the last before")
	}
}
