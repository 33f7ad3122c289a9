// Package accepted keeps a copy of a node's waiting transactions in a file, so that they outlast its process.
//
// It flushes nothing, so a power cut may take the newest records. Any part of the file may thus be missing or damaged, which
// never stops a node.
package accepted

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/storage/disk"
)

const (
	name, draftName = "transactions", "transactions.new"
	// The file is written afresh once it is twice as large as it began, and slackBytes more. So a byte is copied once on average.
	slackBytes = 256 << 10
	// mostBytes is more than that makes of a full pool.
	mostBytes = 8 * chain.MaxBlockTxBytes
	// mostStale bounds the lost ids that are kept while writes fail. It is more than a file has.
	mostStale = mostBytes / 256
	// patience is how long an answer waits for a disk that may hang.
	patience = time.Second
)

// A record is a length, that many bytes, and a checksum. The bytes are a kind and an id, and for kindWaits the transaction.
const (
	lengthBytes = 4
	kindWaits   = 1
	kindGone    = 2
)

// A Pool holds the transactions for which a node answers.
type Pool interface {
	Has(chain.TxID) bool
	TakeChanges(whole bool) mempool.Changes
	MayHaveLost(chain.TxID) bool
}

// A Log is the file. Any goroutine may use it.
type Log struct {
	folder disk.FS
	log    *slog.Logger

	// turn is a lock on the file and the fields below it, for which a caller can stop waiting.
	turn chan struct{}
	// file is nil while its content is in doubt, which is at first and after a failure.
	file                disk.File
	out                 *bufio.Writer
	size, fullAt        int64
	isFailing, isClosed bool

	// isBehind means that an answer was given without a turn.
	isBehind atomic.Bool

	// mutex is never held during a write. The pool's changes are taken under it, so a lost id is always either here or there.
	mutex sync.Mutex
	// stale has the ids that the next start might recall though the pool may lack them, or is nil if those are unknown.
	stale map[chain.TxID]bool
}

// Open returns a folder's log and the transactions in it, oldest first. Some may have been saved.
func Open(folder disk.FS, log *slog.Logger) (_ *Log, raw [][]byte) {
	data, err := read(folder)
	raw, stale := parse(data)
	if err != nil {
		stale = nil
		log.Warn("some transactions that this node accepted before its start may be forgotten", "cause", err)
	}
	return &Log{folder: folder, log: log, turn: make(chan struct{}, 1), out: bufio.NewWriterSize(nil, slackBytes/4), stale: stale}, raw
}

func read(folder disk.FS) ([]byte, error) {
	if names, err := folder.List(); len(names) == 0 {
		return nil, err
	}
	file, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, mostBytes))
	return data, errors.Join(err, file.Close())
}

// parse stops at the first record that is torn or damaged.
func parse(data []byte) (raw [][]byte, ids map[chain.TxID]bool) {
	const headBytes = lengthBytes + 1 + len(chain.TxID{})
	var order []chain.TxID
	waiting := map[chain.TxID][]byte{}
	for at := 0; len(data)-at >= headBytes; {
		end := at + lengthBytes + int(binary.BigEndian.Uint32(data[at:])) + disk.ChecksumBytes
		record, isSound := disk.Checked(data[at:min(end, len(data))], int64(at))
		if !isSound || len(record) < headBytes {
			break
		}
		if id := chain.TxID(record[lengthBytes+1:]); record[lengthBytes] == kindWaits {
			order, waiting[id] = append(order, id), record[headBytes:]
		} else {
			delete(waiting, id)
		}
		at = end
	}
	ids = map[chain.TxID]bool{}
	for _, id := range order {
		if tx, waits := waiting[id]; waits {
			raw, ids[id] = append(raw, tx), true
			delete(waiting, id)
		}
	}
	return raw, ids
}

// appendRecord adds to bytes that will be written at an offset.
func appendRecord(out []byte, offset int64, kind byte, id chain.TxID, raw []byte) []byte {
	start := len(out)
	out = binary.BigEndian.AppendUint32(out, uint32(1+len(id)+len(raw)))
	out = append(append(append(out, kind), id[:]...), raw...)
	return append(out, disk.Checksum(out[start:], offset+int64(start))...)
}

// Keep comes before a node says that it has accepted transactions. After it, a start recalls all that the pool held.
//
// A failure changes no answer, since the pool may still get them saved. Nor does a write that outlasts its patience.
func (l *Log) Keep(pool Pool) { l.catchUp(pool, time.After(patience), false) }

// Forget comes before a node refuses some ids. After it, a start recalls none of them that the pool lacks.
//
// It waits for the disk without end, since to refuse what a start would recall is a false answer, which is worse than none.
func (l *Log) Forget(pool Pool, ids []chain.TxID) {
	if l.mightRecall(pool, ids) {
		l.catchUp(pool, nil, true)
	}
}

func (l *Log) mightRecall(pool Pool, ids []chain.TxID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(ids, func(id chain.TxID) bool {
		return (l.stale == nil || l.stale[id] || pool.MayHaveLost(id)) && !pool.Has(id)
	})
}

func (l *Log) catchUp(pool Pool, late <-chan time.Time, mustForget bool) {
	select {
	case l.turn <- struct{}{}:
	case <-late:
		l.isBehind.Store(true)
		return
	}
	written := make(chan struct{})
	go func() {
		l.write(pool, mustForget)
		if l.isBehind.Swap(false) {
			l.write(pool, false)
		}
		<-l.turn
		close(written)
	}()
	select {
	case <-written:
	case <-late:
	}
}

func (l *Log) write(pool Pool, mustForget bool) {
	if l.isClosed {
		return
	}
	changes, apply := l.takeChanges(pool), l.extend
	if changes.IsWhole {
		apply = l.rewrite
	}
	err := apply(changes)
	if err == nil {
		l.clearStale()
	} else {
		l.giveUp(err, mustForget)
	}
	l.isFailing = err != nil
}

func (l *Log) takeChanges(pool Pool) mempool.Changes {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	changes := pool.TakeChanges(l.file == nil || l.size >= l.fullAt)
	if changes.HasLostCount || len(l.stale) > mostStale {
		l.stale = nil
	}
	if l.stale != nil {
		for _, id := range changes.Lost {
			l.stale[id] = true
		}
	}
	return changes
}

func (l *Log) clearStale() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stale = map[chain.TxID]bool{}
}

func (l *Log) extend(changes mempool.Changes) error {
	l.out.Reset(io.NewOffsetWriter(l.file, l.size))
	for _, id := range changes.Lost {
		l.put(kindGone, id, nil)
	}
	for _, tx := range changes.Added {
		l.put(kindWaits, tx.ID, tx.Raw)
	}
	return l.out.Flush()
}

// put leaves a failure to the flush.
func (l *Log) put(kind byte, id chain.TxID, raw []byte) {
	record := appendRecord(l.out.AvailableBuffer(), l.size, kind, id, raw)
	_, _ = l.out.Write(record)
	l.size += int64(len(record))
}

func (l *Log) rewrite(whole mempool.Changes) error {
	l.closeFile()
	file, err := l.folder.Open(draftName)
	if err != nil {
		return err
	}
	l.file, l.size = file, 0
	if err := file.Truncate(0); err != nil {
		return err
	}
	if err := l.extend(mempool.Changes{Added: whole.Added}); err != nil {
		return err
	}
	l.fullAt = 2*l.size + slackBytes
	return l.folder.Rename(draftName, name)
}

// giveUp leaves the file as it was, unless a start might then recall what is about to be refused. A full disk still lets it go.
func (l *Log) giveUp(cause error, mustForget bool) {
	l.closeFile()
	left := l.remove(draftName)
	if mustForget {
		left = cmp.Or(l.remove(name), left)
	}
	if mustForget && left == nil {
		l.clearStale()
	}
	if !l.isFailing {
		l.log.Warn("a restart would make this node forget transactions that it has accepted", "cause", errors.Join(cause, left))
	}
}

func (l *Log) remove(file string) error {
	if err := l.folder.Remove(file); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (l *Log) closeFile() {
	if l.file != nil {
		_ = l.file.Close() // Each write has given its own error.
		l.file = nil
	}
}

// Close ends all writes, so that the folder can pass to another log.
func (l *Log) Close() {
	l.turn <- struct{}{}
	l.closeFile()
	l.isClosed = true
	<-l.turn
}
