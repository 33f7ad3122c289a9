package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/upkeep"
	"harbor/internal/genesis/firststate"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// standingStill returns a follower without peers, with a snapshot of its last block, and every block but the second.
// alice delegates in that one.
func standingStill(t *testing.T, blocks uint64) (n *Node, second *blockstore.Record) {
	network := ledgertest.New(t, ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(1, 1000)})
	l := network.Provider
	for l.Head().Height < blocks {
		if l.Head().Height == 1 {
			l.Send("alice", ledgertest.Delegate("v0", 1))
		}
		network.Step()
	}
	path, first := t.TempDir(), filepath.Join(t.TempDir(), "first")
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)
	store, err := blockstore.Open(dir, blockstore.Options{})
	require.NoError(t, err)
	for i := len(l.Blocks) - 1; i >= 0; i-- {
		block := l.Blocks[i]
		record := &blockstore.Record{CertifiedHeader: block.CertifiedHeader, Body: block.Body.Encode(), Signers: block.Signers}
		for i := range block.Results {
			record.Results = append(record.Results, codec.Encode(&block.Results[i]))
		}
		switch block.Header.Height {
		case blocks:
			require.NoError(t, store.Append(record))
		case 2:
			second = record
		default:
			require.NoError(t, store.Fill(record))
		}
	}
	snapshots, err := catchup.OpenSnapshots(dir)
	require.NoError(t, err)
	require.NoError(t, snapshots.Write(&l.Last().CertifiedHeader, l.Machine().Pin(), func() {}))
	file, err := os.Create(first)
	require.NoError(t, err)
	_, err = firststate.Write(file, l.FirstState())
	require.NoError(t, errors.Join(err, file.Close(), dir.Close()))
	return startAlone(t, func(c *Config) {
		c.Dir, c.FirstState, c.Genesis, c.Application, c.OpenSigner = path, first, l.Genesis, provider.Application, nil
	}), second
}

func await(t *testing.T, done func() bool) {
	require.Eventually(t, done, time.Minute, 5*time.Millisecond)
}

func flipABit(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestTheIndexGoesOnWhenAnOldBlockComesAndNoNewOneDoes(t *testing.T) {
	n, second := standingStill(t, 10)
	history, err := n.startIndex()
	require.NoError(t, err)
	await(t, func() bool { return history.Index.Through() == 1 })
	require.Never(t, func() bool { return history.Index.Through() > 1 }, 100*time.Millisecond, 10*time.Millisecond)
	require.NoError(t, n.engine.Blocks().Fill(second))
	await(t, func() bool { return history.Index.Through() == 10 })
}

func TestAnIndexAsksForItsFirstStateAgainIfThatIsDamaged(t *testing.T) {
	n, _ := standingStill(t, 10)
	flipABit(t, n.config.FirstState)
	_, err := n.startIndex()
	require.ErrorIs(t, err, upkeep.ErrFirstState)
}

func TestADamagedFileOfTheIndexIsMadeAgainWhileTheNodeRuns(t *testing.T) {
	const blocks = 1030
	n, second := standingStill(t, blocks)
	require.NoError(t, n.engine.Blocks().Fill(second))
	history, err := n.startIndex()
	require.NoError(t, err)
	await(t, func() bool { return history.Index.Through() == blocks })
	files, err := filepath.Glob(filepath.Join(n.config.Dir, "index", "*"))
	require.NoError(t, err)
	require.Len(t, files, 1)
	flipABit(t, files[0])

	alice := ledgertest.Address("alice")
	_, _, err = history.Index.Heights(alice, 1, 10)
	require.ErrorContains(t, err, "damaged")
	var heights []uint64
	await(t, func() bool {
		var searched uint64
		heights, searched, err = history.Index.Heights(alice, 1, 10)
		return err == nil && searched == blocks
	})
	require.Equal(t, []uint64{2}, heights)
}
