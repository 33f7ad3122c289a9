package client_test

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/internal/storage/snapshot"
)

var stateMiB = flag.Uint64("state-mib", 4, "the limit to which the tests of a full state fill a ledger")

const fillerBytes, fillersEach = 1000, 400

var fillers = app.NewMap[uint64, chain.Bytes]("fillers")

var fill = app.NewOperation("fill", func(c *app.Context, r struct{ First uint64 }) error {
	for i := range uint64(fillersEach) {
		fillers.Set(c, r.First+i, bytes.Repeat([]byte{byte(i)}, fillerBytes))
	}
	return nil
})

// fullLedger votes a limit for quill, and has transactions add to its state until they no longer can.
func fullLedger(t *testing.T) (n *servertest.Network, quill *ledgertest.Ledger) {
	n = servertest.NewOf(t, ledgertest.Config{
		Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"},
		Application: &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{fill}},
	})
	n.Edit(func(n *ledgertest.Network) {
		quill = n.Consumer("quill")
		limit := []provider.SettingChange{{Name: votes.StateLimit, Value: strconv.FormatUint(*stateMiB, 10)}}
		n.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: quill.ID()}, Settings: limit})
		n.RunUntil(chain.Minute, func() bool { return quill.Head().Room.Limit() == *stateMiB<<20 })
		for next, before := uint64(0), uint64(0); quill.Head().Room.Size > before; {
			before = quill.Head().Room.Size
			for range min(*stateMiB, 100) {
				quill.Send("alice", fill.With(struct{ First uint64 }{next}))
				next += fillersEach
			}
			n.Step()
		}
	})
	require.Greater(t, quill.Head().Room.Size, (*stateMiB-1)<<20)
	t.Logf("the state has %d MiB", quill.Head().Room.Size>>20)
	return n, quill
}

func openSnapshot(t *testing.T, path string) *snapshot.File {
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	info, err := file.Stat()
	require.NoError(t, err)
	opened, err := snapshot.Open(file, info.Size())
	require.NoError(t, err)
	t.Logf("the file has %d MiB in %d chunks", info.Size()>>20, opened.Chunks())
	return opened
}

func TestAFullStateIsWrittenAsASnapshotAndRestoredFromItsChunks(t *testing.T) {
	_, quill := fullLedger(t)
	version := quill.Machine().Pin()
	defer version.Release()
	file, err := os.Create(filepath.Join(t.TempDir(), "snapshot"))
	require.NoError(t, err)
	require.NoError(t, snapshot.Write(file, version, nil))
	require.NoError(t, file.Close())

	written := openSnapshot(t, file.Name())
	restore, err := snapshot.NewRestore(quill.Last().Header.State, written.Manifest())
	require.NoError(t, err)
	for i := range written.Chunks() {
		chunk, err := written.Chunk(i)
		require.NoError(t, err)
		require.NoError(t, restore.Add(i, chunk))
	}
	tree, err := restore.Tree()
	require.NoError(t, err)
	require.Equal(t, quill.Last().Header.State, tree.Root())
}

func TestAFullStateIsExported(t *testing.T) {
	n, quill := fullLedger(t)
	w := serveWorld(t, n)
	path := filepath.Join(t.TempDir(), "export")
	_, err := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).At(w.good.URL).Export(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, quill.Last().Header.State, openSnapshot(t, path).Root())
}
