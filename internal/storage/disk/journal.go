package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
)

// journalMark is the first record of every journal, and names the format's version.
const journalMark = "harbor journal 1"

// lengthBytes is the size of the length with which a record starts. Its checksum ends it.
const lengthBytes = 4

// maxJournalBytes bounds a journal, which is read whole.
const maxJournalBytes = 1 << 30

// A Journal is a file of checksummed records that only grows, until it is reset. It belongs to one
// goroutine. After a failed write or flush nobody knows what the file holds, so every later change
// fails too, until it is opened again.
type Journal struct {
	name   string
	file   File
	size   int64
	failed error
}

// OpenJournal opens or creates a journal. It returns the records before the first that is torn or
// damaged, which are then durable, and drops the rest.
func OpenJournal(fs FS, name string) (j *Journal, records [][]byte, err error) {
	j = &Journal{name: name}
	if j.file, err = fs.Open(name); err == nil {
		if records, err = j.recover(); err != nil {
			err = errors.Join(err, j.file.Close())
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("cannot open the journal %s: %w", name, err)
	}
	return j, records, nil
}

func (j *Journal) recover() (records [][]byte, err error) {
	size, err := j.file.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	if err := Settle(j.file); err != nil {
		return nil, err
	}
	rest := make([]byte, min(size, maxJournalBytes))
	if _, err := io.ReadFull(io.NewSectionReader(j.file, 0, size), rest); err != nil {
		return nil, err
	}
	if records, err = j.parse(rest); err != nil {
		return nil, err
	}
	return records, CutTo(j.file, j.size)
}

// PeekJournal returns the whole records of a journal that another process may be writing, and their size. It changes nothing.
func PeekJournal(path string) (records [][]byte, size int64, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxJournalBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, 0, err
	}
	var j Journal
	records, err = j.parse(data)
	return records, j.size, err
}

// Journal returns the records of a journal that is aside, up to the first that cannot be read.
func (a Aside) Journal() (records [][]byte, _ error) {
	file, err := a.Open(a.Name)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	data := make([]byte, min(size, maxJournalBytes))
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(file, 0, size), data)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return new(Journal).parse(data)
}

// parse moves size past each sound record.
func (j *Journal) parse(rest []byte) (records [][]byte, _ error) {
	for len(rest) >= lengthBytes {
		end := lengthBytes + int64(binary.BigEndian.Uint32(rest)) + ChecksumBytes
		if end > int64(len(rest)) {
			break
		}
		record, ok := Checked(rest[:end], j.size)
		if !ok {
			break
		}
		if record = record[lengthBytes:]; j.size > 0 {
			records = append(records, record)
		} else if string(record) != journalMark {
			return nil, fmt.Errorf("its format is %.32q, not %q; run the version of Harbor that wrote it", record, journalMark)
		}
		rest, j.size = rest[end:], j.size+end
	}
	return records, nil
}

// Append adds records with one write and one flush. A crash meanwhile may keep only the first few.
func (j *Journal) Append(records ...[]byte) error {
	if j.size == 0 {
		records = append([][]byte{[]byte(journalMark)}, records...)
	}
	size := 0
	for _, record := range records {
		size += lengthBytes + len(record) + ChecksumBytes
	}
	if j.size+int64(size) > maxJournalBytes {
		return fmt.Errorf("the journal %s would pass its limit of %d bytes", j.name, maxJournalBytes)
	}
	out := make([]byte, 0, size)
	for _, record := range records {
		start := len(out)
		out = append(binary.BigEndian.AppendUint32(out, uint32(len(record))), record...)
		out = append(out, Checksum(out[start:], j.size+int64(start))...)
	}
	return j.change(j.size+int64(size), func() error { return Extend(j.file, out, j.size) })
}

// Reset drops every record, durably.
func (j *Journal) Reset() error {
	return j.change(0, func() error { return j.file.Truncate(0) })
}

// Trim gives back the room that Append has taken ahead.
func (j *Journal) Trim() error {
	return j.change(j.size, func() error { return j.file.Truncate(j.size) })
}

func (j *Journal) change(size int64, write func() error) error {
	if j.failed != nil {
		return j.failed
	}
	err := write()
	if err == nil {
		err = j.file.Sync()
	}
	if err != nil {
		j.failed = fmt.Errorf("cannot write the journal %s: %w; free some space or repair the disk, then start again", j.name, err)
		return j.failed
	}
	j.size = size
	return nil
}

// Size returns the length of the file in bytes.
func (j *Journal) Size() int64 { return j.size }

// Close closes the file.
func (j *Journal) Close() error { return j.file.Close() }
