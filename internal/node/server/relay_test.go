package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	v1 "harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/internal/storage/state"
)

func TestANodeThatCannotCatchUpStillGivesRelaysItsOutboxAndTransfers(t *testing.T) {
	s := serve(t, "quill")
	s.network.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Cut = true
		quill.Offer(quill.DoubleSign("v1", 1))
		quill.Send("alice", app.SendTransfer.With(app.Remittance{To: bob, Asset: quill.ID(), Amount: 5}))
		n.Step()
	})
	s.node.Behave(servertest.Conduct{CatchingUp: true})
	log, err := s.GetLog(t.Context(), &v1.GetLogRequest{})
	require.NoError(t, err)
	require.Len(t, log.Entries, 1)
	offer, err := s.GetTransfers(t.Context(), &v1.GetTransfersRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, offer.Sent)
}

func TestTransfersForTheProviderProveTheirSendersRules(t *testing.T) {
	s := serve(t, "quill")
	s.network.Edit(func(n *ledgertest.Network) { n.Step() })
	offer, err := s.GetTransfers(t.Context(), &v1.GetTransfersRequest{})
	require.NoError(t, err)
	s.network.Edit(func(n *ledgertest.Network) {
		proven, err := state.OpenProof(n.Consumer("quill").Blocks[offer.Height-1].Header.State, offer.Proof)
		require.NoError(t, err)
		require.Equal(t, chain.NewestRules, app.RulesOf(proven))
	})
}
