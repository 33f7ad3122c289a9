package supervisor

import (
	"bytes"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client/staking"
	"harbor/codec"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/home"
	"harbor/internal/storage/snapshot"
)

func TestADamagedLastStateIsNoLongerTakenForACopy(t *testing.T) {
	l := new(ledger)
	l.genesis, l.log = &chain.Genesis{Domain: chain.Domain{Ledger: 1}}, slog.New(slog.DiscardHandler)
	s := leaverOf(t, l)
	tree, err := firststate.Build([]firststate.Grant{{Account: chain.Address{1}, Amount: 5}})
	require.NoError(t, err)
	last, sound := chain.CertifiedHeader{Header: chain.Header{Domain: l.genesis.Domain, Height: 9, State: tree.Root()}}, new(bytes.Buffer)
	last.Certificate.Kind = chain.KindCommit
	require.NoError(t, snapshot.Write(sound, tree.Pin(), codec.Encode(&last)))
	l.genesis.FirstState = tree.Root()
	damaged, published := bytes.Clone(sound.Bytes()), publishedPath(s.Home, tree.Root())
	damaged[40] ^= 1
	require.NoError(t, home.WriteFile(s.Home.StatePath(tree.Root()), sound.Bytes()))
	require.NoError(t, home.WriteFile(retiredPath(s.Home, 1, snapshotExtension), sound.Bytes()))
	require.NoError(t, home.WriteFile(published, damaged))

	require.NoError(t, s.retirees.secure(t.Context(), l, &retirement{End: &staking.End{Height: 9, Hash: last.Header.Hash(), State: tree.Root()}}))
	served, err := os.ReadFile(published)
	require.NoError(t, err)
	require.Equal(t, sound.Bytes(), served)
}

func TestARetiredLedgerOnAnotherHostMayNeedTheOldKeyUntilItHasEnded(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		l := new(ledger)
		l.genesis, l.isLeftOut = &chain.Genesis{Domain: chain.Domain{Ledger: 1}}, func() bool { return true }
		l.retired.Store(&retirement{Settled: hasEnded})
		require.Equal(t, !hasEnded, leaverOf(t, l).status(t.Context(), true).Nodes[0].MayCloseWithOldKey(5))
	}
}
