// Package record is the witness's file: every request that its clients sent and every answer, as
// they were on the wire, in lines of JSON under gzip.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"harbor/chain"
)

// An Entry is one line. Exactly one of Setup, Note and Exchange is set.
type Entry struct {
	// Start and End are microseconds since 1970, on a clock that never steps.
	Start    int64     `json:"start"`
	End      int64     `json:"end"`
	Setup    *Setup    `json:"setup,omitempty"`
	Note     *Note     `json:"note,omitempty"`
	Exchange *Exchange `json:"exchange,omitempty"`
}

// A Setup is the first entry: what the witness knew before it asked any node.
type Setup struct {
	// Geneses holds every ledger, the provider first. Watched names those that the clients use.
	Geneses []chain.Genesis `json:"geneses"`
	Watched []string        `json:"watched"`
	// Accounts are the clients' own. They are new, so they start with nothing.
	Accounts []chain.Address `json:"accounts"`
	// OwnNetwork says that the witness made the network and its faults. Then the notes name every
	// loss of data, every node is mended in the end, and operators hold all the founding stake.
	OwnNetwork bool `json:"own_network"`
	// MayLoseData says that someone else may wipe disks or put back old ones.
	MayLoseData bool `json:"may_lose_data"`
}

// The kinds of note.
const (
	// NoteFault is for people. The checks read the other kinds.
	NoteFault = "fault"
	// NoteDataLost spans the time in which a validator's disk was wiped or rolled back.
	NoteDataLost = "data_lost"
	// NoteGuilty names a validator that was made to double-sign.
	NoteGuilty = "guilty"
	// NoteSweep says that the faults are over, and the last questions begin.
	NoteSweep = "sweep"
	// NoteGaveUp says that a node did not give what the sweep asked in all the time allowed.
	NoteGaveUp = "gave_up"
	// NotePanic quotes a crash that no fault caused.
	NotePanic = "panic"
)

// A Note is something that the witness did, other than a call.
type Note struct {
	Kind      string `json:"kind"`
	Validator string `json:"validator,omitempty"`
	Text      string `json:"text,omitempty"`
}

// A Node is one validator's process for one ledger.
type Node struct {
	Validator string `json:"validator"`
	Ledger    string `json:"ledger"`
}

func (n Node) String() string { return n.Validator + "/" + n.Ledger }

// An Exchange is one call. A stream's answer is the list of its messages, which an error may follow.
type Exchange struct {
	Node
	Call    string          `json:"call"`
	Request json.RawMessage `json:"request"`
	Answer  json.RawMessage `json:"answer,omitempty"`
	Error   string          `json:"error,omitempty"`
}

// A Writer appends entries from any goroutine.
type Writer struct {
	opened time.Time

	mutex  sync.Mutex
	file   *os.File
	zipper *gzip.Writer
	err    error
}

// Create starts a record.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Writer{opened: time.Now(), file: file, zipper: gzip.NewWriter(file)}, nil
}

// Now reads the record's clock.
func (w *Writer) Now() int64 { return w.opened.UnixMicro() + time.Since(w.opened).Microseconds() }

// Add appends an entry that ends now. Close reports the first failure.
func (w *Writer) Add(entry Entry) {
	entry.End = w.Now()
	line, err := json.Marshal(entry)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.zipper.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Note appends a note that takes no time.
func (w *Writer) Note(note Note) { w.Add(Entry{Start: w.Now(), Note: &note}) }

// Close finishes the file.
func (w *Writer) Close() error { return errors.Join(w.err, w.zipper.Close(), w.file.Close()) }

// Read passes each entry of a record to visit, in the order in which they ended.
func Read(path string, visit func(*Entry) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("%s is not a record: %w", path, err)
	}
	for decoder, line := json.NewDecoder(unzipped), 1; ; line++ {
		var entry Entry
		err := decoder.Decode(&entry)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(&entry)
		}
		if err != nil {
			return fmt.Errorf("line %d of %s: %w", line, path, err)
		}
	}
}
