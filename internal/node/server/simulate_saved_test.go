package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	v1 "harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/internal/ledger/ledgertest"
)

func TestASavedTransactionIsNotPreviewedAsANewOne(t *testing.T) {
	s, request := serve(t, "quill"), new(v1.SimulateRequest)
	s.network.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("alice", payments.Pay.With(payments.Payment{To: bob, Amount: 5}))
		n.Step()
		request.Transaction = n.Consumer("quill").Last().Body.Txs[0]
	})
	_, err := s.Simulate(t.Context(), request)
	require.ErrorContains(t, err, "is already saved")
}
