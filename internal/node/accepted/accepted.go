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
	"harbor/internal/storage/disk"
)

const (
	name, draftName = "transactions", "transactions.new"
	// The file is written afresh once it is twice as large as it began, and slackBytes more. So a byte is copied once on average.
	slackBytes = 256 << 10
	// mostBytes is more than that makes of a full pool.
	mostBytes = 64 << 20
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
	Find(chain.TxID) *chain.Tx
	All() []*chain.Tx
}

// A Log is the file. Any goroutine may use it.
type Log struct {
	folder disk.FS
	log    *slog.Logger

	// turn is a lock on the file and the fields below it, for which a caller can stop waiting.
	turn chan struct{}
	// file is nil while its content is in doubt, which is at first and after a failure.
	file                disk.File
	size, fullAt        int64
	isFailing, isClosed bool

	// isBehind means that an answer was given without a turn.
	isBehind atomic.Bool

	// mutex is never held during a write. The pool is read under it, so nothing is on its way to the file unlisted.
	mutex sync.Mutex
	// holds has all that the next start might recall, or is nil if that is unknown. drafted has what a rewrite is adding.
	holds, drafted map[chain.TxID]bool
}

// Open returns a folder's log and the transactions in it, oldest first. Some may have been saved.
func Open(folder disk.FS, log *slog.Logger) (_ *Log, raw [][]byte) {
	data, err := read(folder)
	raw, holds := parse(data)
	if err != nil {
		holds = nil
		log.Warn("some transactions that this node accepted before its start may be forgotten", "cause", err)
	}
	return &Log{folder: folder, log: log, turn: make(chan struct{}, 1), holds: holds}, raw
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

// Note comes before a node answers for some ids. After it, a start recalls just those of them that the pool holds.
//
// A failure changes no answer, since the pool may still get them saved. Nor does a write that outlasts its patience.
func (l *Log) Note(pool Pool, ids []chain.TxID) {
	var late <-chan time.Time
	switch anyWaits, anyIsGone := l.compare(pool, ids); {
	case anyIsGone:
		// To refuse what a start would recall is a false answer, which is worse than none.
	case anyWaits:
		late = time.After(patience)
	default:
		return
	}
	select {
	case l.turn <- struct{}{}:
	case <-late:
		l.isBehind.Store(true)
		return
	}
	written := make(chan struct{})
	go func() {
		l.write(pool, ids)
		if l.isBehind.Swap(false) {
			l.closeFile()
			l.write(pool, nil)
		}
		<-l.turn
		close(written)
	}()
	select {
	case <-written:
	case <-late:
	}
}

// compare reports whether the pool holds any of some ids, and whether it lacks any that a start might recall.
func (l *Log) compare(pool Pool, ids []chain.TxID) (anyWaits, anyIsGone bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		if pool.Find(id) != nil {
			anyWaits = true
		} else if l.holds == nil || l.holds[id] || l.drafted[id] {
			anyIsGone = true
		}
	}
	return anyWaits, anyIsGone
}

func (l *Log) write(pool Pool, ids []chain.TxID) {
	if l.isClosed {
		return
	}
	var err error
	if l.file == nil || l.size >= l.fullAt {
		err = l.rewrite(pool)
	} else {
		err = l.extend(pool, ids)
	}
	if err != nil {
		l.giveUp(err, pool, ids)
	}
	l.isFailing = err != nil
}

func (l *Log) extend(pool Pool, ids []chain.TxID) error {
	var out []byte
	var gone []chain.TxID
	l.mutex.Lock()
	for _, id := range ids {
		switch tx := pool.Find(id); {
		case tx != nil && !l.holds[id]:
			out, l.holds[id] = appendRecord(out, l.size, kindWaits, id, tx.Raw), true
		case tx == nil && l.holds[id]:
			out, gone = appendRecord(out, l.size, kindGone, id, nil), append(gone, id)
		}
	}
	l.mutex.Unlock()
	if len(out) == 0 {
		return nil
	}
	if _, err := l.file.WriteAt(out, l.size); err != nil {
		return err
	}
	l.size += int64(len(out))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range gone {
		delete(l.holds, id)
	}
	return nil
}

// draft returns what a rewrite will hold.
func (l *Log) draft(pool Pool) []*chain.Tx {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	txs := pool.All()
	l.drafted = make(map[chain.TxID]bool, len(txs))
	for _, tx := range txs {
		l.drafted[tx.ID] = true
	}
	return txs
}

func (l *Log) rewrite(pool Pool) error {
	l.closeFile()
	file, err := l.folder.Open(draftName)
	if err != nil {
		return err
	}
	l.file, l.size = file, 0
	if err := file.Truncate(0); err != nil {
		return err
	}
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), slackBytes/4)
	for _, tx := range l.draft(pool) {
		written, err := out.Write(appendRecord(out.AvailableBuffer(), l.size, kindWaits, tx.ID, tx.Raw))
		if err != nil {
			return err
		}
		l.size += int64(written)
	}
	l.fullAt = 2*l.size + slackBytes
	if err := out.Flush(); err != nil {
		return err
	}
	if err := l.folder.Rename(draftName, name); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holds, l.drafted = l.drafted, nil
	return nil
}

// giveUp leaves the file as it was, unless a start might then recall what is about to be refused. A full disk still lets it go.
func (l *Log) giveUp(cause error, pool Pool, ids []chain.TxID) {
	l.closeFile()
	left := l.remove(draftName)
	if slices.ContainsFunc(ids, func(id chain.TxID) bool { return pool.Find(id) == nil }) {
		left = cmp.Or(l.remove(name), left)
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
