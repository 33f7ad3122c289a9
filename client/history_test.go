package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/internal/ledger/ledgertest"
)

func TestAHistoryIsWholeOrRefused(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	quill, balances := w.quill(), []uint64{ledgertest.Funds}
	for amount := range uint64(70) {
		w.good.Submit([][]byte{w.payment(quill, amount+1, 0).Raw}, false, nil)
		w.Step()
		balances = append(balances, balances[amount]+amount+1)
	}
	indexed := w.ServeIndexed("quill", 50)
	read := func() (got []uint64, _ error) {
		for entries, err := range w.quill().At(indexed.URL).History(t.Context(), bob) {
			if err != nil {
				return nil, err
			}
			for _, entry := range entries {
				got = append(got, entry.Balance)
			}
		}
		return got, nil
	}
	got, err := read()
	require.NoError(t, err)
	require.Equal(t, balances, got)

	for cause, lie := range map[string]func(*harborv1.GetHistoryResponse){
		"left something out": func(m *harborv1.GetHistoryResponse) { m.Blocks = m.Blocks[1:] },
		"out of order":       func(m *harborv1.GetHistoryResponse) { m.Blocks = slices.Repeat(m.Blocks, 2) },
		"false results":      func(m *harborv1.GetHistoryResponse) { m.Blocks[0].Results.EncodedResults[0][40]++ },
		"its transaction":    func(m *harborv1.GetHistoryResponse) { m.Blocks[0].Transactions = m.Blocks[1].Transactions },
		"false proof":        func(m *harborv1.GetHistoryResponse) { m.OpeningProof = nil },
		"other blocks":       func(m *harborv1.GetHistoryResponse) { m.ToHeight = 0 },
	} {
		indexed.Lie(func(answer proto.Message) {
			if m, is := answer.(*harborv1.GetHistoryResponse); is {
				lie(m)
			}
		})
		_, err := read()
		require.ErrorContains(t, err, cause)
	}
}
