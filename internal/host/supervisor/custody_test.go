package supervisor

import (
	"bytes"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/codec"
	"harbor/internal/genesis/firststate"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
	"harbor/internal/node"
	"harbor/internal/storage/snapshot"
	"harbor/light"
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

func TestARetiredLedgersFirstStateComesOverPeerLinksIfNoAPIGivesIt(t *testing.T) {
	tree, err := firststate.Build([]firststate.Grant{{Account: chain.Address{1}, Amount: 5}})
	require.NoError(t, err)
	holder := home.Home(t.TempDir())
	_, _, err = network.SaveState(holder, tree)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	l := new(ledger)
	l.log, l.genesis = slog.New(slog.DiscardHandler), &chain.Genesis{
		Domain: chain.Domain{Ledger: 1}, Name: "quill", Time: chain.TimeOf(time.Now()), FirstState: tree.Root(), Settings: chain.DefaultSettings(),
		Terms:      chain.Terms{Application: "payments", Version: 1},
		Validators: []chain.Validator{{Name: "v0", Power: 1, Key: chain.NewPrivateKey().Public(), Address: listener.Addr().String()}},
	}
	peer, err := node.Start(node.Config{
		Dir: t.TempDir(), FirstState: holder.StatePath(tree.Root()), Application: payments.Application, Genesis: l.genesis, PeerListen: listener.Addr().String(), Log: l.log,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, peer.Close()) })
	s := leaverOf(t, l)
	checkpoint, err := light.CheckpointOf(l.genesis)
	require.NoError(t, err)
	require.NoError(t, s.Home.SetProfile(client.Profile{Checkpoint: checkpoint}))

	// A busy machine may take longer over a link than one try waits.
	for tries := 0; tries < 10 && !s.Home.HasState(tree.Root()); tries++ {
		err = s.retirees.secure(t.Context(), l, &retirement{End: &staking.End{}})
	}
	require.NoError(t, err)
	require.True(t, s.Home.HasState(tree.Root()))
}
