package catchup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine/job"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

const (
	snapshotPrefix = "state-"
	unfinished     = "state.new"
	// Two are kept, so that one can be damaged. Older ones stay while peers are fetching them.
	keptSnapshots = 2
)

// Snapshots are the states that a node keeps on its disk, each with its certified header.
type Snapshots struct {
	// Large takes the states that are too large for memory, whether loaded or fetched.
	Large largestate.Folder
	// Chore, if set, runs the writes of a large state that is being fetched.
	Chore job.Runner
	// FirstStateFile, if set, is the path of the state that peers may fetch as that of height 0.
	FirstStateFile string
	// Damage is set while the state in use waits for pages from peers. No block runs meanwhile.
	Damage *state.Damage

	fs disk.FS
	// heights are in descending order.
	heights []uint64
	open    map[uint64]openSnapshot
	// checkpoints are offered in the place of snapshots, the newest first. They end with the process.
	checkpoints []*Checkpoint

	fileDemands, checkpointDemands demands

	isInterrupted atomic.Bool
}

type openSnapshot struct {
	*snapshot.File
	closer io.Closer
}

func snapshotName(height uint64) string { return fmt.Sprintf("%s%012d", snapshotPrefix, height) }

// OpenSnapshots finds the snapshots in a folder.
func OpenSnapshots(fs disk.FS) (*Snapshots, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	s := &Snapshots{fs: fs, open: map[uint64]openSnapshot{}, fileDemands: demands{}, checkpointDemands: demands{}}
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, snapshotPrefix); ok {
			if height, bad := strconv.ParseUint(digits, 10, 64); bad == nil {
				err = errors.Join(err, s.Keep(height))
			}
		} else if name == unfinished {
			err = errors.Join(err, fs.Remove(name))
		}
	}
	return s, err
}

// FS returns the snapshots' folder.
func (s *Snapshots) FS() disk.FS { return s.fs }

// IsNewestLarge reports whether loading the newest snapshot would put its state in pages.
func (s *Snapshots) IsNewestLarge() bool {
	if len(s.heights) == 0 {
		return false
	}
	file, err := s.file(s.heights[0])
	return err == nil && s.Large.Takes(file.LastingBytes())
}

// Heights returns the heights of the snapshots, newest first.
func (s *Snapshots) Heights() []uint64 { return slices.Clone(s.heights) }

// Write saves a state, and calls rest after each piece. Unlike the other methods it may run on another goroutine, one call at a
// time. Keep then puts the snapshot to use.
func (s *Snapshots) Write(header *chain.CertifiedHeader, version *state.Version, rest func()) error {
	return s.write(header.Header.Height, func(w io.Writer) error {
		return snapshot.Write(s.Paced(w, rest), version, codec.Encode(header))
	})
}

// Plant adds a copy of a snapshot that the caller has proven, unless there is one of that height.
func (s *Snapshots) Plant(height uint64, open func() (io.ReadCloser, error)) error {
	if slices.Contains(s.heights, height) {
		return nil
	}
	err := s.write(height, func(w io.Writer) error {
		source, err := open()
		if err != nil {
			return err
		}
		_, err = io.Copy(w, source)
		return errors.Join(err, source.Close())
	})
	if err != nil {
		return err
	}
	return s.Keep(height)
}

func (s *Snapshots) write(height uint64, fill func(io.Writer) error) error {
	file, err := s.fs.Open(unfinished)
	if err != nil {
		return err
	}
	if err = fill(disk.Trickle(file)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, s.fs.Remove(unfinished))
	}
	return s.fs.Rename(unfinished, snapshotName(height))
}

// ErrInterrupted is how Write fails after Interrupt.
var ErrInterrupted = errors.New("the snapshot was interrupted")

// Interrupt ends the Write that is under way, and any later one. A takeover cannot wait for it.
func (s *Snapshots) Interrupt() { s.isInterrupted.Store(true) }

// Paced returns a writer that calls rest after each piece, and fails after Interrupt. Any goroutine may use it.
func (s *Snapshots) Paced(w io.Writer, rest func()) io.Writer {
	return restingWriter{w, rest, &s.isInterrupted}
}

type restingWriter struct {
	io.Writer
	rest          func()
	isInterrupted *atomic.Bool
}

func (w restingWriter) Write(piece []byte) (int, error) {
	if w.isInterrupted.Load() {
		return 0, ErrInterrupted
	}
	defer w.rest()
	return w.Writer.Write(piece)
}

// Keep lists a snapshot that has been written, and deletes those that it makes too old.
func (s *Snapshots) Keep(height uint64) error { return s.Use(height)() }

// Use is Keep, but returns the deleting as work for another goroutine. It takes 16 ms for 40 MB.
func (s *Snapshots) Use(height uint64) (deleteOld func() error) {
	if slices.Contains(s.heights, height) {
		return func() error { return nil }
	}
	fetched := s.fileDemands.renew(height, s.heights)
	s.heights = append(s.heights, height)
	slices.Sort(s.heights)
	slices.Reverse(s.heights)
	var deletions []func() error
	for _, old := range s.Heights()[min(len(s.heights), keptSnapshots):] {
		// The snapshots of a state in pages are large and up to a day apart, and its checkpoints serve peers.
		if !slices.Contains(fetched, old) || len(s.checkpoints) > 0 {
			deletions = append(deletions, s.forget(old))
		}
	}
	return func() (err error) {
		for _, deleteFile := range deletions {
			err = errors.Join(err, deleteFile())
		}
		return err
	}
}

// Remove deletes a snapshot.
func (s *Snapshots) Remove(height uint64) error { return s.forget(height)() }

func (s *Snapshots) forget(height uint64) (deleteFile func() error) {
	file, isOpen := s.open[height]
	delete(s.open, height)
	delete(s.fileDemands, height)
	s.heights = slices.DeleteFunc(s.heights, func(h uint64) bool { return h == height })
	return func() (err error) {
		if isOpen {
			err = file.closer.Close()
		}
		return errors.Join(err, s.fs.Remove(snapshotName(height)))
	}
}

func (s *Snapshots) file(height uint64) (*snapshot.File, error) {
	if file, isOpen := s.open[height]; isOpen {
		return file.File, nil
	}
	raw, size, err := s.openRaw(height)
	if raw == nil {
		return nil, err
	}
	var file *snapshot.File
	if err == nil {
		file, err = snapshot.Open(raw, size)
	}
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	s.open[height] = openSnapshot{file, raw}
	return file, nil
}

type rawFile interface {
	io.ReaderAt
	io.Closer
}

// openRaw returns a file to close whenever it has opened one.
func (s *Snapshots) openRaw(height uint64) (_ rawFile, size int64, _ error) {
	switch {
	case slices.Contains(s.heights, height):
		file, err := s.fs.Open(snapshotName(height))
		if err != nil {
			return nil, 0, err
		}
		size, err = file.Size()
		return file, size, err
	case height == 0 && s.FirstStateFile != "":
		file, err := os.Open(s.FirstStateFile)
		if err != nil {
			return nil, 0, err
		}
		size, err = file.Seek(0, io.SeekEnd)
		return file, size, err
	}
	return nil, 0, errors.New("there is no such snapshot")
}

// Load reads a snapshot's state and header.
func (s *Snapshots) Load(height uint64) (*state.Tree, *chain.CertifiedHeader, error) {
	file, err := s.file(height)
	if err != nil {
		return nil, nil, err
	}
	header, err := codec.Decode[chain.CertifiedHeader](file.Note())
	if err != nil {
		return nil, nil, err
	}
	tree, err := s.Large.Load(file)
	return tree, &header, err
}

// noteRequest keeps the state that a request for a chunk or a block is of use to.
func (s *Snapshots) noteRequest(request *wire.Message, byValidator bool) {
	for _, all := range []demands{s.fileDemands, s.checkpointDemands} {
		if want := request.WantChunk; want != nil && want.Piece > 0 {
			all.noteChunk(want.Height, byValidator)
		} else if request.WantBlock != nil {
			all.noteBlock(request.WantBlock.Height, byValidator)
		}
	}
}

// reader returns the work of answering a request, which may run on another goroutine.
func (s *Snapshots) reader(want wire.WantChunk) func() *wire.Chunk {
	s.noteRequest(&wire.Message{WantChunk: &want}, false)
	for _, c := range s.checkpoints {
		if c.Height == want.Height {
			return c.reader(want)
		}
	}
	file, err := s.file(want.Height)
	return func() *wire.Chunk {
		answer := &wire.Chunk{WantChunk: want}
		switch {
		case err != nil:
		case want.Piece == 0:
			answer.Data = file.Manifest()
		case int(want.Piece) <= file.Chunks():
			// A chunk that is damaged, or whose file has since been dropped, is reported as absent.
			answer.Data, _ = file.Chunk(int(want.Piece) - 1)
		}
		return answer
	}
}

// Close closes the files.
func (s *Snapshots) Close() (err error) {
	s.Withdraw()
	for height, file := range s.open {
		delete(s.open, height)
		err = errors.Join(err, file.closer.Close())
	}
	return err
}
