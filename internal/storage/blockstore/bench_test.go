package blockstore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

func openDefault(b *testing.B, folder disk.FS) *blockstore.Store {
	store, err := blockstore.Open(folder, blockstore.Options{})
	require.NoError(b, err)
	return store
}

// BenchmarkStore works on a real disk, with a segment that is one block short of being sealed.
func BenchmarkStore(b *testing.B) {
	const blocks = 511
	for _, load := range []struct {
		name string
		txs  int
	}{{"idle", 0}, {"full", 2000}} {
		l := shape{blocks: blocks, validators: 150, txs: load.txs, setEvery: blocks, interval: chain.Second}.ledger(b)
		path := b.TempDir()
		dir, err := disk.OpenDir(path)
		require.NoError(b, err)
		b.Run(load.name+"/append", func(b *testing.B) {
			for b.Loop() {
				for _, name := range names(b, dir) {
					require.NoError(b, dir.Remove(name))
				}
				l.appendTo(b, openDefault(b, dir), 1, blocks)
			}
			file, err := os.Stat(filepath.Join(path, names(b, dir)[0]))
			require.NoError(b, err)
			b.ReportMetric(float64(file.Size())/blocks, "B/block")
			b.ReportMetric(b.Elapsed().Seconds()*1e3/float64(b.N*blocks), "ms/block")
		})
		store := openDefault(b, dir)
		l.appendTo(b, store, store.Last()+1, blocks)
		measure := func(name string, want error, do func(height uint64) error) {
			b.Run(load.name+"/"+name, func(b *testing.B) {
				for turn := uint64(0); b.Loop(); turn++ {
					require.ErrorIs(b, do(400+turn%100), want)
				}
			})
		}
		measure("open", nil, func(uint64) error { return openDefault(b, dir).Close() })
		measure("header", nil, func(height uint64) error { _, err := store.Header(height); return err })
		measure("record", nil, func(height uint64) error { _, err := store.Record(height); return err })
		measure("find-absent", blockstore.ErrAbsent, func(height uint64) error {
			_, _, err := store.Find(idExpiring(l[height].Header.Time))
			return err
		})
		if load.txs > 0 {
			measure("find-present", nil, func(height uint64) error {
				_, _, err := store.Find(chain.TxID(l[height].Results[height]))
				return err
			})
		}
		require.NoError(b, dir.Close())
	}
}

// BenchmarkOpenAfterAYear lists a year's segments. They are empty, which Open does not look to see.
func BenchmarkOpenAfterAYear(b *testing.B) {
	const segments = 365 * 86_400 / 512
	path := b.TempDir()
	dir, err := disk.OpenDir(path)
	require.NoError(b, err)
	for number := range segments {
		require.NoError(b, os.WriteFile(filepath.Join(path, fmt.Sprintf("blocks-%012d-%012d.sealed", 512*number+1, 512*number+512)), nil, 0o600))
	}
	newest := small(1).ledger(b)[1]
	newest.Header.Height = 512*segments + 1
	scratch := memdisk.New()
	require.NoError(b, openDefault(b, scratch).Append(newest))
	name := names(b, scratch)[0]
	require.NoError(b, os.WriteFile(filepath.Join(path, name), readFile(b, scratch, name), 0o600))
	for b.Loop() {
		require.Equal(b, uint64(1), openDefault(b, dir).First())
	}
	require.NoError(b, dir.Close())
}
