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

	"harbor/chain"
	"harbor/internal/storage/disk"
)

const (
	name, draftName = "transactions", "transactions.new"
	// The file is written afresh once it is twice as large as it began, and slackBytes more. So a byte is copied once on average.
	slackBytes = 256 << 10
	// mostBytes is more than that makes of a full pool.
	mostBytes = 64 << 20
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

	mutex sync.Mutex
	// file is nil while its content is in doubt, which is at first and after a failure.
	file         disk.File
	size, fullAt int64
	// holds is what the next start would recall.
	holds               map[chain.TxID]bool
	isFailing, isClosed bool
}

// Open returns a folder's log and the transactions in it, oldest first. Some may have been saved.
func Open(folder disk.FS, log *slog.Logger) (_ *Log, raw [][]byte) {
	data, err := read(folder)
	if err != nil {
		log.Warn("some transactions that this node accepted before its start may be forgotten", "cause", err)
	}
	return &Log{folder: folder, log: log}, parse(data)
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
func parse(data []byte) (raw [][]byte) {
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
	for _, id := range order {
		if tx, waits := waiting[id]; waits {
			raw = append(raw, tx)
			delete(waiting, id)
		}
	}
	return raw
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
// A failure changes no answer, since the pool may still get them saved.
func (l *Log) Note(pool Pool, ids []chain.TxID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	var err error
	if l.file == nil || l.size >= l.fullAt {
		err = l.rewrite(pool.All())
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
	for _, id := range ids {
		switch tx := pool.Find(id); {
		case tx != nil && !l.holds[id]:
			out, l.holds[id] = appendRecord(out, l.size, kindWaits, id, tx.Raw), true
		case tx == nil && l.holds[id]:
			out = appendRecord(out, l.size, kindGone, id, nil)
			delete(l.holds, id)
		}
	}
	if len(out) == 0 {
		return nil
	}
	_, err := l.file.WriteAt(out, l.size)
	l.size += int64(len(out))
	return err
}

func (l *Log) rewrite(txs []*chain.Tx) error {
	l.closeFile()
	file, err := l.folder.Open(draftName)
	if err != nil {
		return err
	}
	l.file, l.size, l.holds = file, 0, map[chain.TxID]bool{}
	if err := file.Truncate(0); err != nil {
		return err
	}
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), slackBytes/4)
	for _, tx := range txs {
		written, err := out.Write(appendRecord(out.AvailableBuffer(), l.size, kindWaits, tx.ID, tx.Raw))
		if err != nil {
			return err
		}
		l.size, l.holds[tx.ID] = l.size+int64(written), true
	}
	l.fullAt = 2*l.size + slackBytes
	if err := out.Flush(); err != nil {
		return err
	}
	return l.folder.Rename(draftName, name)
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
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeFile()
	l.isClosed = true
}
