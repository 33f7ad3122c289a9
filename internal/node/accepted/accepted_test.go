package accepted

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/knownbug"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// A host is a pool with its log.
type host struct {
	disk    *memdisk.Disk
	log     *Log
	pool    *mempool.Pool
	waiting []*chain.Tx
	count   int
}

func newHost() *host {
	h := &host{disk: memdisk.New(), pool: mempool.New(1<<30, 0)}
	h.log, _ = Open(h.disk, slog.New(slog.DiscardHandler))
	return h
}

func (h *host) accept() *chain.Tx {
	h.count++
	id := chain.TxID{8: byte(h.count), byte(h.count >> 8), byte(h.count >> 16)}
	tx := &chain.Tx{ID: id, Raw: bytes.Repeat(id[:], 32)}
	tx.Guard.Expiry = chain.EndOfTime
	h.add(tx)
	h.log.Keep(h.pool)
	return tx
}

func (h *host) add(tx *chain.Tx) {
	if err := h.pool.Add(&mempool.Entry{Tx: tx}, mempool.Ledger{Saved: func(chain.TxID) bool { return false }}); err != nil {
		panic(err)
	}
	h.waiting = append(h.waiting, tx)
}

// keepOnly has the others leave the pool, saved or not.
func (h *host) keepOnly(txs []*chain.Tx, areSaved bool) {
	stays := func(id chain.TxID) bool {
		return slices.ContainsFunc(txs, func(tx *chain.Tx) bool { return tx.ID == id })
	}
	final := mempool.Ledger{Saved: func(id chain.TxID) bool { return areSaved && !stays(id) }}
	h.pool.Sweep(final, func(e *mempool.Entry) bool { return stays(e.ID) }, func(*mempool.Entry, bool) {})
	h.waiting = txs
}

func (h *host) refuseOldest() {
	id := h.waiting[0].ID
	h.keepOnly(h.waiting[1:], false)
	h.log.Forget(h.pool, []chain.TxID{id})
}

func (h *host) recalled() [][]byte {
	_, raw := Open(h.disk, slog.New(slog.DiscardHandler))
	return raw
}

func TestTheLogStaysSmallAndKeepsWhatWaits(t *testing.T) {
	h := newHost()
	lasting := h.accept()
	for range 1000 {
		newest := h.accept()
		if h.count%50 == 0 {
			recalled := h.recalled()
			require.Equal(t, [][]byte{lasting.Raw, newest.Raw}, [][]byte{recalled[0], recalled[len(recalled)-1]})
		}
		h.keepOnly(h.waiting[:1], true)
		require.Less(t, h.disk.Used(), int64(slackBytes+8<<10))
	}
	require.Zero(t, h.disk.Flushes())
}

func TestWhatWasRefusedIsNotRecalled(t *testing.T) {
	for name, fault := range map[string]func(*host){
		"a sound disk": func(*host) {},
		"a full disk":  func(h *host) { h.disk.SetCapacity(h.disk.Used()) },
		"a restart":    func(h *host) { h.log, _ = Open(h.disk, slog.New(slog.DiscardHandler)) },
	} {
		h := newHost()
		refused, kept := h.accept(), h.accept()
		fault(h)
		h.refuseOldest()
		require.NotContains(t, h.recalled(), refused.Raw, name)
		h.disk.SetCapacity(0)
		newest := h.accept()
		require.Equal(t, [][]byte{kept.Raw, newest.Raw}, h.recalled(), name)
	}
}

// However transactions come, leave and come again between writes, the answer that follows is true of the next start.
func TestAStartAgreesWithEveryAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHost()
		var lost []*chain.Tx
		h.accept()
		isRecalled := func(tx *chain.Tx) bool {
			return slices.ContainsFunc(h.recalled(), func(raw []byte) bool { return bytes.Equal(raw, tx.Raw) })
		}
		for _, step := range rapid.SliceOfN(rapid.IntRange(0, 5), 1, 60).Draw(t, "steps") {
			switch {
			case step == 0:
				h.accept()
				for _, tx := range h.waiting {
					require.True(t, isRecalled(tx))
				}
			case step == 1 && len(h.waiting) > 0:
				lost = append(lost, h.waiting[0])
				h.keepOnly(h.waiting[1:], false)
			case step == 2 && len(lost) > 0:
				h.add(lost[0])
				lost = lost[1:]
			case step == 3 && len(lost) > 0:
				h.log.Forget(h.pool, []chain.TxID{lost[0].ID})
				require.False(t, isRecalled(lost[0]))
			case step == 4:
				h.log.fullAt = 0
			case step == 5:
				h.disk.SetCapacity(max(h.disk.Used(), 1))
				h.log.Keep(h.pool)
				h.disk.SetCapacity(0)
			}
		}
	})
}

func TestARefusalIsTrueAfterMoreLossesThanThePoolCounts(t *testing.T) {
	h := newHost()
	first := h.accept()
	for i := range uint32(1 << 17) {
		tx := &chain.Tx{Raw: []byte{0}}
		binary.LittleEndian.PutUint32(tx.ID[12:], i+1)
		h.add(tx)
	}
	h.keepOnly(nil, false)
	h.log.Forget(h.pool, []chain.TxID{first.ID})
	require.Empty(t, h.recalled())
}

func TestAKillAtAnyStepKeepsWhatWasAnswered(t *testing.T) {
	for steps := range 6 {
		h := newHost()
		first := h.accept()
		h.log, _ = Open(h.disk, slog.New(slog.DiscardHandler))
		h.disk.FailAfter(steps)
		h.accept()
		require.Contains(t, h.recalled(), first.Raw)
	}
}

func TestADamagedLogGivesItsSoundBeginning(t *testing.T) {
	for seed := range uint64(200) {
		h := newHost()
		all := [][]byte{h.accept().Raw, h.accept().Raw, h.accept().Raw}
		h.disk.Damage(rand.New(rand.NewPCG(seed, 0)))
		recalled := h.recalled()
		require.Less(t, len(recalled), len(all))
		require.True(t, slices.EqualFunc(all[:len(recalled)], recalled, bytes.Equal))
	}
}

func TestAPowerCutKeepsWhatWasAccepted(t *testing.T) {
	kept := 0
	for seed := range uint64(20) {
		h := newHost()
		h.accept()
		h.disk.Crash(rand.New(rand.NewPCG(seed, 0)))
		kept += len(h.recalled())
	}
	knownbug.Expect(t, "power-cut-forgets-accepted", func(t require.TestingT) { require.Equal(t, 20, kept) })
}

// A hangingDisk holds up every write until its gate, if it has one, is closed.
type hangingDisk struct {
	disk.FS
	gate chan struct{}
}

type hangingFile struct {
	disk.File
	on *hangingDisk
}

func (d *hangingDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	return hangingFile{file, d}, err
}

func (f hangingFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.on.gate != nil {
		<-f.on.gate
	}
	return f.File.WriteAt(data, offset)
}

func TestAHungDiskHoldsUpOnlyARefusalThatAStartWouldUndo(t *testing.T) {
	for _, hangsInRewrite := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h := newHost()
			h.accept()
			folder := &hangingDisk{FS: h.disk}
			h.log, _ = Open(folder, slog.New(slog.DiscardHandler))
			if !hangsInRewrite {
				h.accept()
			}
			folder.gate = make(chan struct{})
			began := time.Now()
			h.accept()
			h.accept()
			h.log.Forget(h.pool, []chain.TxID{{0xff}})
			require.Equal(t, 2*patience, time.Since(began), "a stranger's refusal waits for nothing")

			var isRefused atomic.Bool
			go func() { h.refuseOldest(); isRefused.Store(true) }()
			time.Sleep(time.Hour)
			require.False(t, isRefused.Load())
			close(folder.gate)
			synctest.Wait()
			require.True(t, isRefused.Load())
			var want [][]byte
			for _, tx := range h.waiting {
				want = append(want, tx.Raw)
			}
			require.Equal(t, want, h.recalled())
		})
	}
}
