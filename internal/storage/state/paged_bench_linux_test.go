package state_test

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

var (
	millions = flag.Uint64("millions", 1, "BenchmarkOnDisk's accounts, in millions")
	cacheMiB = flag.Int("cache", 192, "BenchmarkOnDisk's cache, in MiB")
	deltaMiB = flag.Int("deltas", 144, "BenchmarkOnDisk's deltas, in MiB")
)

// spreadKey looks like a balance's key, and yet rises with the account's number, so that no list need be sorted.
func spreadKey(out []byte, account, accounts uint64) []byte {
	step, noise := math.MaxUint64/accounts, rand.NewPCG(account, account)
	out = binary.BigEndian.AppendUint64(append(out[:0], "b//"...), account*step+noise.Uint64()%step)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out, noise.Uint64()), uint32(account))
}

func usage() (processor time.Duration, peakMiB float64) {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()), float64(used.Maxrss) / 1024
}

// forgetFiles drops a folder's files from the system's cache.
func forgetFiles(folder string) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*"))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			_ = file.Close()
		}
	}
}

// BenchmarkOnDisk runs blocks that change 4,000 balances and add 200, while checkpoints are written beside them.
// The system's cache loses the files at each checkpoint. Peak memory is the process's, so run one kind at a time.
func BenchmarkOnDisk(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	accounts, rng := *millions*1e6, rand.New(rand.NewPCG(1, 2))
	const scatter = 2654435761
	zipf := rand.NewZipf(rng, 1.1, 1, accounts-1)
	b.Run("uniform", func(b *testing.B) { benchOnDisk(b, accounts, func() uint64 { return rng.Uint64N(accounts) }) })
	b.Run("zipf", func(b *testing.B) {
		benchOnDisk(b, accounts, func() uint64 { return zipf.Uint64() * scatter % accounts })
	})
}

func benchOnDisk(b *testing.B, accounts uint64, pick func() uint64) {
	const checkpointBlocks, newAccounts, hinted = 120, 200, 512
	folder, began := b.TempDir(), time.Now()
	dir, err := disk.OpenDir(folder)
	require.NoError(b, err)
	importer := state.NewImporter(dir)
	var value, old []byte
	for account := range accounts {
		value = spreadKey(value, account, accounts)
		if err := importer.Add(value, []byte{1, 2, 3, 4, 5}); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, importer.Commit(importer.Root(), nil))
	imported := time.Since(began)
	_, importMiB := usage()
	forgetFiles(folder)

	limits := state.Limits{CacheBytes: *cacheMiB << 20, DeltaBytes: *deltaMiB << 20}
	tree, keys, saving := open(b, dir, limits, usualPageBytes), make([][]byte, benchUpdates+newAccounts), make(chan error, 1)
	saving <- nil
	type sample struct {
		took, processor time.Duration
		reads, written  uint64
	}
	var samples []sample
	self, err := procfs.Self()
	require.NoError(b, err)
	for unsaved := 1; b.Loop(); unsaved++ {
		for i := range keys {
			if keys[i] = spreadKey(keys[i], pick(), accounts); i%(len(keys)/newAccounts) == 0 {
				binary.BigEndian.PutUint64(keys[i][3:], rand.Uint64())
			}
		}
		start, draft := time.Now(), tree.Draft()
		for batch := range slices.Chunk(keys, hinted) {
			draft.Prefetch(batch)
			for _, key := range batch {
				held, _ := draft.Get(key)
				value = append(append(value[:0], held...), 0, 0, 0, 0, 0)[:5]
				value[0], value[1] = value[0]+1, value[1]+1
				old, _ = draft.Set(key, value, old[:0])
			}
		}
		draft.Commit()
		// Blocks follow each other without a pause, so they outrun checkpoints as a ledger's would not.
		took := time.Since(start)
		if unsaved == checkpointBlocks || tree.NeedsCheckpoint() {
			require.NoError(b, <-saving)
			checkpoint, err := tree.Checkpoint()
			require.NoError(b, err)
			unsaved = 0
			go func() {
				err := checkpoint.Write(nil)
				forgetFiles(folder)
				saving <- err
			}()
		}
		processor, _ := usage()
		calls, err := self.IO()
		require.NoError(b, err)
		samples = append(samples, sample{took, processor, calls.SyscR, calls.WChar})
	}
	require.NoError(b, <-saving)
	_, peakMiB := usage()
	cached := tree.CacheBytes()
	tree.Close()
	forgetFiles(folder)
	began = time.Now()
	open(b, dir, limits, usualPageBytes).Close()
	b.ReportMetric(time.Since(began).Seconds(), "open-s")

	// The first half fills the cache.
	samples = samples[len(samples)/2:]
	first, last, blocks := samples[0], samples[len(samples)-1], float64(max(len(samples)-1, 1))
	slices.SortFunc(samples, func(a, b sample) int { return int(a.took - b.took) })
	paths, _ := filepath.Glob(filepath.Join(folder, "*"))
	diskBytes := int64(0)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(b, err)
		diskBytes += info.Size()
	}
	for unit, figure := range map[string]float64{
		"import-s": imported.Seconds(), "import-MiB": importMiB, "peak-MiB": peakMiB, "cache-MiB": float64(cached >> 20), "disk-MB": float64(diskBytes) / 1e6,
		"p50-ms": samples[len(samples)/2].took.Seconds() * 1e3, "p99-ms": samples[len(samples)*99/100].took.Seconds() * 1e3,
		"cpu-ms/block": (last.processor - first.processor).Seconds() * 1e3 / blocks,
		"reads/block":  float64(last.reads-first.reads) / blocks, "KB-written/block": float64(last.written-first.written) / 1e3 / blocks,
	} {
		b.ReportMetric(figure, unit)
	}
}
