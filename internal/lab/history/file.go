package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

const (
	// magic is four bytes long and, read as a length, far above maxFrame, so a reader can skip it
	// wherever two files were joined.
	magic    = "HBH1"
	maxFrame = 1 << 20
	// maxWaitingFrames is about 100 MB, or half a minute at 150,000 transactions a second.
	maxWaitingFrames = 1024
)

// A Writer appends to a history file from any number of goroutines. A nil Writer records nothing.
type Writer struct {
	mutex sync.Mutex
	file  *os.File
	// open is nil once the file is closed.
	open map[chain.Domain]*Batch
	seed uint64
	// frames wait for a goroutine that writes them, so that a disk which stalls adds nothing to the load's waits.
	frames  chan []byte
	written chan error
}

// Create starts a history file for the load with that seed.
func Create(path string, seed uint64) (*Writer, error) {
	file, err := disk.CreateOutput(path, "a history", func(old *io.SectionReader) bool { return hasMagic(old) })
	if err != nil {
		return nil, fmt.Errorf("cannot write the history: %w", err)
	}
	w := &Writer{file: file, seed: seed, open: map[chain.Domain]*Batch{}, frames: make(chan []byte, maxWaitingFrames), written: make(chan error, 1)}
	_, err = file.WriteString(magic)
	go func() { w.written <- w.writeFrames(err) }()
	return w, nil
}

// writeFrames goes on taking frames after a write has failed, and returns that failure.
func (w *Writer) writeFrames(err error) error {
	for frame := range w.frames {
		if err == nil {
			_, err = w.file.Write(frame)
		}
	}
	return err
}

// Tx records a transaction's outcome.
func (w *Writer) Tx(domain chain.Domain, tx Tx) {
	w.add(domain, func(b *Batch) { b.Txs = append(b.Txs, tx) })
}

// Block records a certified header.
func (w *Writer) Block(domain chain.Domain, block Block) {
	w.add(domain, func(b *Batch) { b.Blocks = append(b.Blocks, block) })
}

// Read records an answer.
func (w *Writer) Read(domain chain.Domain, read Read) {
	w.add(domain, func(b *Batch) { b.Reads = append(b.Reads, read) })
}

func (w *Writer) add(domain chain.Domain, record func(*Batch)) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.open == nil {
		return
	}
	batch := w.open[domain]
	if batch == nil {
		batch = &Batch{Domain: domain, Seed: w.seed}
		w.open[domain] = batch
	}
	if record(batch); batch.size() == batchRecords {
		w.flush(batch)
	}
}

func (w *Writer) flush(batch *Batch) {
	frame := codec.Append(make([]byte, 4, 24*batch.size()), batch)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	w.frames <- frame
	batch.Txs, batch.Blocks, batch.Reads = batch.Txs[:0], batch.Blocks[:0], batch.Reads[:0]
}

// Close writes what is left, and reports the first write that failed.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.open == nil {
		return nil
	}
	for _, batch := range w.open {
		w.flush(batch)
	}
	w.open = nil
	close(w.frames)
	if err := errors.Join(<-w.written, w.file.Close()); err != nil {
		return fmt.Errorf("cannot write the history: %w", err)
	}
	return nil
}

// Load reads history files and joins their records into one batch for each ledger.
func Load(paths ...string) (map[chain.Domain]*Batch, error) {
	ledgers := map[chain.Domain]*Batch{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("cannot read the history: %w; pass the file that load --history wrote", err)
		}
		if err := errors.Join(decode(bufio.NewReader(file), ledgers), file.Close()); err != nil {
			return nil, fmt.Errorf("%s is not a whole history (%w); pass the file that load --history wrote", path, err)
		}
	}
	return ledgers, nil
}

func decode(r io.Reader, ledgers map[chain.Domain]*Batch) error {
	var prefix [4]byte
	if !hasMagic(r) {
		return errors.New("it does not start like one")
	}
	for {
		if _, err := io.ReadFull(r, prefix[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return errors.New("it is cut short")
		}
		if string(prefix[:]) == magic {
			continue
		}
		size := binary.BigEndian.Uint32(prefix[:])
		if size > maxFrame {
			return fmt.Errorf("a frame claims %d bytes", size)
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(r, frame); err != nil {
			return errors.New("it is cut short")
		}
		batch, err := codec.DecodeShared[Batch](frame)
		if err != nil {
			return err
		}
		all := ledgers[batch.Domain]
		if all == nil {
			ledgers[batch.Domain] = &batch
			continue
		}
		all.Txs = append(all.Txs, batch.Txs...)
		all.Blocks = append(all.Blocks, batch.Blocks...)
		all.Reads = append(all.Reads, batch.Reads...)
	}
}

func hasMagic(r io.Reader) bool {
	var prefix [len(magic)]byte
	_, err := io.ReadFull(r, prefix[:])
	return err == nil && string(prefix[:]) == magic
}
