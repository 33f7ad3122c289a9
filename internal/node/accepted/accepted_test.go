package accepted

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// A host is a pool with its log.
type host struct {
	disk    *memdisk.Disk
	log     *Log
	mutex   sync.Mutex
	waiting []*chain.Tx
	count   int
}

func newHost() *host {
	h := &host{disk: memdisk.New()}
	h.log, _ = Open(h.disk, slog.New(slog.DiscardHandler))
	return h
}

func (h *host) All() []*chain.Tx {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.waiting
}

func (h *host) hold(txs []*chain.Tx) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.waiting = txs
}

func (h *host) Find(id chain.TxID) *chain.Tx {
	waiting := h.All()
	if at := slices.IndexFunc(waiting, func(tx *chain.Tx) bool { return tx.ID == id }); at >= 0 {
		return waiting[at]
	}
	return nil
}

func (h *host) accept() *chain.Tx {
	h.count++
	id := chain.TxID{byte(h.count), byte(h.count >> 8)}
	tx := &chain.Tx{ID: id, Raw: bytes.Repeat(id[:], 32)}
	h.hold(append(h.waiting, tx))
	h.log.Note(h, []chain.TxID{id})
	return tx
}

func (h *host) refuseOldest() {
	id := h.waiting[0].ID
	h.hold(h.waiting[1:])
	h.log.Note(h, []chain.TxID{id})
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
		h.waiting = h.waiting[:1]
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
			h.log.Note(h, []chain.TxID{{0xff}})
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
