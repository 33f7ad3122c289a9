package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestAGenesisIsProvenByANodeThatHasOnlyTheHeaderOfTheFirstBlock(t *testing.T) {
	w := newWorld(t, 0)
	for range 3 {
		w.Step()
	}
	late := w.NewNode("quill", 3).Serve()
	w.Edit(func(n *ledgertest.Network) {
		blocks := n.Consumer("quill").Blocks
		require.NoError(t, late.Blocks().KeepAncestors([]chain.Header{blocks[1].Header, blocks[0].Header}))
	})
	// The search may take most of a call's patience, as it does over a thin link.
	const patience = 24 * time.Second
	late.Lie(func(answer proto.Message) {
		if _, isMilestone := answer.(*harborv1.GetMilestoneResponse); isMilestone {
			time.Sleep(patience/2 + time.Second)
		}
	})
	genesis, err := w.connect(w.profile(), client.Options{Patience: patience}).Open("quill", 1, 1).At(late.URL).Genesis(t.Context())
	require.NoError(t, err)
	require.Equal(t, late.Genesis().Hash(), genesis.Hash())
}

func TestANodeThatCannotProveAGenesisYetIsQuoted(t *testing.T) {
	w := newWorld(t, 0)
	for range 3 {
		w.Step()
	}
	late := w.NewNode("quill", 3).Serve()
	late.Behave(servertest.Conduct{CatchingUp: true})
	_, err := w.quill().At(late.URL).Genesis(t.Context())
	require.ErrorContains(t, err, "has not fetched block 1")
}
