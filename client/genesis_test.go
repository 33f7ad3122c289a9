package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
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
	genesis, err := w.quill().At(late.URL).Genesis(t.Context())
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
