package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/internal/storage/snapshot"
)

func firstState(t *testing.T, accounts int) (chain.Hash, []byte) {
	grants := make([]firststate.Grant, accounts)
	for i := range grants {
		grants[i] = firststate.Grant{Account: chain.Address{1, byte(i), byte(i >> 8)}, Amount: 5}
	}
	tree, err := firststate.Build(grants)
	require.NoError(t, err)
	var file bytes.Buffer
	root, err := firststate.Write(&file, tree)
	require.NoError(t, err)
	return root, file.Bytes()
}

func TestFirstStateIsKeptOnlyForALaunchAndOnlyIfTrue(t *testing.T) {
	w := runningWorld(t)
	root, file := firstState(t, 30_000)
	_, other := firstState(t, 10)
	l := w.connect(w.profile(), client.Options{}).Provider()
	put := func(file []byte) error {
		return l.PutFirstState(t.Context(), root, bytes.NewReader(file), int64(len(file)))
	}
	require.ErrorContains(t, put(file), "no launch names")

	w.Edit(func(n *ledgertest.Network) {
		launch := n.NewLedger("tessel")
		launch.FirstState, launch.FirstStateBytes = root, uint64(len(file))
		n.Do("alice", provider.Launch.With(launch))
	})
	require.ErrorContains(t, put(other), "another root")
	require.ErrorContains(t, put(append(file[:len(file):len(file)], 0)), "that its launch allows")
	require.Error(t, put(file[:len(file)/2]))
	kept, err := os.ReadDir(w.provider.FirstStates)
	require.NoError(t, err)
	require.Empty(t, kept)

	require.NoError(t, put(file))
	require.NoError(t, put(file))

	empty, liar := w.Serve("provider"), w.Serve("provider")
	require.NoError(t, os.WriteFile(filepath.Join(liar.FirstStates, root.String()), other, 0o600))
	path := filepath.Join(t.TempDir(), "state")
	require.Error(t, l.At(empty.URL, liar.URL).GetFirstState(t.Context(), root, path))
	require.NoFileExists(t, path)
	all := l.At(empty.URL, liar.URL, w.provider.URL)
	all.Prefer(0)
	require.NoError(t, all.GetFirstState(t.Context(), root, path))
	fetched, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, file, fetched)
}

func TestExportIsTheCertifiedState(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	w.mustPay(quill, 25)
	lieIn(func(r *harborv1.ExportResponse) { r.Data = bytes.ReplaceAll(r.Data, bob[:], carol[:]) })(w.bad)
	path := filepath.Join(t.TempDir(), "state")
	header, err := quill.Export(t.Context(), path)
	require.NoError(t, err)

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := snapshot.Open(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	tree, err := file.Load()
	require.NoError(t, err)
	require.Equal(t, header.Header.State, tree.Root())
	require.Equal(t, uint64(ledgertest.Funds+25), app.NewView(tree.Pin(), app.Namespace, app.Moment{}).Balance(bob))
}

func TestADeadLedgerIsExportedFromTheOneNodeWithItsLastBlock(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	profile := w.profile()
	for range 5 {
		behind := w.Serve("quill")
		behind.Behave(servertest.Conduct{Lagging: true})
		profile.URLs["quill"] = append(profile.URLs["quill"], behind.URL)
	}
	w.bad.Kill()
	w.Step()
	w.good.Behave(servertest.Conduct{CatchingUp: true})
	quill := w.connect(profile, client.Options{}).Open("quill", 1, 1)
	quill.Prefer(2)
	header, err := quill.Export(t.Context(), filepath.Join(t.TempDir(), "state"))
	require.NoError(t, err)
	require.EqualValues(t, 2, header.Header.Height)
}

func TestEvidenceIsDeliveredAndThenRedundant(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	var evidence *chain.Delivery
	w.Edit(func(n *ledgertest.Network) { evidence = n.Consumer("quill").DoubleSign("v2", 1) })
	l := w.connect(w.profile(), client.Options{}).Provider()
	forged := *evidence.Evidence
	forged.Second.Signature[0]++
	_, err := l.Deliver(t.Context(), &chain.Delivery{Evidence: &forged})
	require.ErrorContains(t, err, "the delivery is refused")
	for _, expected := range []bool{false, true} {
		redundant, err := l.Deliver(t.Context(), evidence)
		require.NoError(t, err)
		require.Equal(t, expected, redundant)
		w.Step()
	}
}

func TestANodeKeepsOnlyTheUnapprovedFirstStatesThatHaveRoom(t *testing.T) {
	w := runningWorld(t)
	l := w.connect(w.profile(), client.Options{}).Provider()
	launch := func(name string, accounts int, deposit uint64) (chain.Hash, error) {
		root, file := firstState(t, accounts)
		w.Edit(func(n *ledgertest.Network) {
			request := n.NewLedger(name)
			request.FirstState, request.FirstStateBytes, request.Deposit = root, 70<<20, deposit
			n.Do("alice", provider.Launch.With(request))
		})
		return root, l.PutFirstState(t.Context(), root, bytes.NewReader(file), int64(len(file)))
	}
	first, err := launch("first", 1, 0)
	require.NoError(t, err)
	require.Error(t, l.GetFirstStateWithin(t.Context(), first, filepath.Join(t.TempDir(), "state"), 10))
	_, err = launch("second", 2, 0)
	require.ErrorContains(t, err, "no room for a first state of that size")
	third, err := launch("third", 3, 1)
	require.NoError(t, err)

	kept, err := filepath.Glob(filepath.Join(w.provider.FirstStates, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(w.provider.FirstStates, third.String())}, kept)
}
