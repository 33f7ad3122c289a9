package everyblock

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/snapshot"
	"harbor/internal/state"
)

const (
	accounts      = 1_000_000
	updates       = 4_000
	blocks        = 1_200
	snapshotEvery = 120
	// A ledger also keeps each block's transaction ids, in one value, for two minutes.
	idBytes, idBlocks = 2_000 * 33, 120
)

func accountKey(out []byte, account uint64) []byte {
	address := sha256.Sum256(binary.BigEndian.AppendUint64(out[:0], account))
	return append(append(out[:0], "b//"...), address[:20]...)
}

// runBlock makes the same changes whenever it is given the same height.
func runBlock(tree *state.Tree, height uint64) {
	noise := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, height)))
	zipf, draft := rand.NewZipf(rand.New(noise), 1.1, 1, accounts-1), tree.Draft()
	var key, value, old []byte
	for range updates {
		key = accountKey(key, zipf.Uint64())
		held, _ := draft.Get(key)
		balance, _ := binary.Uvarint(held)
		value = binary.AppendUvarint(value[:0], balance+1)
		old, _ = draft.Set(key, value, old[:0])
	}
	ids := make([]byte, idBytes)
	_, _ = noise.Read(ids)
	draft.Set(binary.BigEndian.AppendUint64([]byte("l/saved/"), height+idBlocks), ids, nil)
	draft.Delete(binary.BigEndian.AppendUint64([]byte("l/saved/"), height), nil)
	draft.Commit()
}

// A design keeps a state durable, and after a restart gives back one from which replay goes on.
type design interface {
	save(version *state.Version, height uint64) error
	restart() (tree *state.Tree, height uint64, err error)
}

type snapshots struct{ path string }

func (s snapshots) save(version *state.Version, height uint64) error {
	if height%snapshotEvery != 0 {
		return nil
	}
	file, err := os.Create(s.path + ".new")
	if err != nil {
		return err
	}
	err = snapshot.Write(file, version, binary.BigEndian.AppendUint64(nil, height))
	return errors.Join(err, file.Sync(), file.Close(), os.Rename(file.Name(), s.path))
}

func (s snapshots) restart() (*state.Tree, uint64, error) {
	data, err := os.ReadFile(s.path)
	if err != nil {
		return nil, 0, err
	}
	file, err := snapshot.Open(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, 0, err
	}
	tree, err := file.Load()
	return tree, binary.BigEndian.Uint64(file.Note()), err
}

type pebbled struct {
	*Store
	dir string
}

func (p pebbled) save(version *state.Version, height uint64) error {
	return p.Save(version, binary.BigEndian.AppendUint64(nil, height))
}

func (p pebbled) restart() (*state.Tree, uint64, error) {
	if err := p.Close(); err != nil {
		return nil, 0, err
	}
	store, err := Open(p.dir)
	if err != nil {
		return nil, 0, err
	}
	tree, note, err := store.Load()
	return tree, binary.BigEndian.Uint64(note), errors.Join(err, store.Close())
}

// nothing shows what the tree alone costs.
type nothing struct{}

func (nothing) save(*state.Version, uint64) error     { return nil }
func (nothing) restart() (*state.Tree, uint64, error) { return nil, 0, nil }

// BenchmarkDesigns counts the whole process's CPU, writes and memory, so run one design at a time:
//
//	go test ./internal/state/everyblock -run '^$' -bench Designs/pebble -benchtime 1x -cpu 2
func BenchmarkDesigns(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(30))
	b.Run("nothing", func(b *testing.B) { measure(b, nothing{}) })
	b.Run("snapshots", func(b *testing.B) { measure(b, snapshots{filepath.Join(b.TempDir(), "state")}) })
	b.Run("pebble", func(b *testing.B) {
		dir := b.TempDir()
		store, err := Open(dir)
		require.NoError(b, err)
		measure(b, pebbled{store, dir})
	})
}

func measure(b *testing.B, d design) {
	tree, height := state.New(), uint64(0)
	var slowest time.Duration
	save := func() {
		version, start := tree.Pin(), time.Now()
		require.NoError(b, d.save(version, height))
		slowest = max(slowest, time.Since(start))
		version.Release()
	}
	run := func(count int) {
		for range count {
			height++
			runBlock(tree, height)
			save()
		}
	}
	draft, key := tree.Draft(), []byte{}
	for account := range uint64(accounts) {
		key = accountKey(key, account)
		draft.Set(key, binary.AppendUvarint(nil, 1e9), nil)
	}
	draft.Commit()
	save()
	run(2*snapshotEvery - 1)
	debug.FreeOSMemory()
	require.NoError(b, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0), "resetting the peak of memory")

	slowest = 0
	cpu, written := cpuTime(b), procNumber(b, "io", "wchar:")
	for b.Loop() {
		run(blocks)
	}
	b.ReportMetric((cpuTime(b)-cpu).Seconds()*1e3/float64(b.N*blocks), "cpu-ms/block")
	b.ReportMetric((procNumber(b, "io", "wchar:")-written)/1e3/float64(b.N*blocks), "written-KB/block")
	b.ReportMetric(procNumber(b, "status", "VmHWM:")*1024/1e6, "peak-RSS-MB")
	b.ReportMetric(slowest.Seconds()*1e3, "slowest-save-ms")

	// The run ends just before a snapshot is due, which is the worst moment for that design.
	start := time.Now()
	again, from, err := d.restart()
	if require.NoError(b, err); again == nil {
		return
	}
	b.ReportMetric(time.Since(start).Seconds(), "load-s")
	for ; from < height; from++ {
		runBlock(again, from+1)
	}
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	require.Equal(b, tree.Root(), again.Root())
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func procNumber(b *testing.B, file, label string) (number float64) {
	text, err := os.ReadFile(filepath.Join("/proc/self", file))
	require.NoError(b, err)
	_, rest, _ := bytes.Cut(text, []byte(label))
	_, err = fmt.Sscan(string(rest), &number)
	require.NoError(b, err)
	return number
}
