package pagestore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbor/internal/storage/disk"
)

// ErrNoCheckpoint says that no checkpoint was ever completed in a folder.
var ErrNoCheckpoint = errors.New("the folder holds no checkpoint of the state")

const (
	checkpointName = "checkpoint"
	unfinishedName = "checkpoint.new"
	magic          = "harbor pages"
	formatVersion  = 1
	// maxCheckpointBytes leaves room for a note and a million shelves.
	maxCheckpointBytes = 32 << 20
	// MaxNoteBytes bounds what a caller stores with a checkpoint.
	MaxNoteBytes = 4 << 20
	// loadedAtOnce is how many files a start reads side by side.
	loadedAtOnce = 8
)

// An Edition is the pages of one checkpoint. It stays readable until it is closed, whatever is written later.
type Edition struct {
	folder *folder
	// count says how many editions came before.
	count   int
	shelves []*shelf
}

// A folder is what all the editions of one store share. Only their one Writer uses it.
type folder struct {
	fs         disk.FS
	lastSerial int
	// doubt is set if the disk may hold a checkpoint that this process does not know of. Nothing is then written or deleted.
	doubt error
}

func openFolder(fs disk.FS) (*folder, []string, error) {
	names, err := fs.List()
	f := &folder{fs: fs, doubt: err}
	for _, name := range names {
		if serial, ok := serialOf(name); ok {
			f.lastSerial = max(f.lastSerial, serial)
		}
	}
	return f, names, err
}

// Open returns a folder's last edition, and the note that was committed with it. It changes no file.
func Open(fs disk.FS) (e *Edition, note []byte, err error) {
	folder, names, err := openFolder(fs)
	if err != nil {
		return nil, nil, err
	}
	if !slices.Contains(names, checkpointName) {
		return nil, nil, ErrNoCheckpoint
	}
	list, err := readCheckpoint(fs)
	if err != nil {
		return nil, nil, err
	}
	e = &Edition{folder: folder, count: list.number()}
	if err := e.openShelves(list, names); err != nil {
		e.Close()
		return nil, nil, err
	}
	return e, list.rest, nil
}

func readCheckpoint(fs disk.FS) (*parser, error) {
	file, err := fs.Open(checkpointName)
	if err != nil {
		return nil, err
	}
	summed, err := io.ReadAll(io.NewSectionReader(file, 0, maxCheckpointBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", checkpointName, err)
	}
	data, _ := disk.Checked(summed, 0)
	data, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok {
		return nil, fmt.Errorf("%w: %s", ErrDamaged, checkpointName)
	}
	list := &parser{rest: data}
	if version := list.number(); version != formatVersion {
		return nil, fmt.Errorf("the state's checkpoint has format version %d, and this program reads %d", version, formatVersion)
	}
	return list, nil
}

func (e *Edition) openShelves(list *parser, names []string) (err error) {
	for range list.number() {
		serial := list.number()
		s := &shelf{class: Class(list.number()), begun: list.number(), lastIndex: list.extent()}
		if _, found := slices.BinarySearch(names, fileName(serial)); !found {
			return fmt.Errorf("%w: %s is missing", ErrDamaged, fileName(serial))
		}
		if s.file, err = openFile(e.folder.fs, serial); err != nil {
			return err
		}
		e.shelves = append(e.shelves, s)
	}
	if list.failed {
		return fmt.Errorf("%w: %s", ErrDamaged, checkpointName)
	}
	var loads errgroup.Group
	loads.SetLimit(loadedAtOnce)
	for _, s := range e.shelves {
		loads.Go(s.load)
	}
	return loads.Wait()
}

// save makes this the folder's edition. Its shelves must be durable.
func (e *Edition) save(note []byte) error {
	data := appendNumbers([]byte(magic), formatVersion, e.count, len(e.shelves))
	for _, s := range e.shelves {
		data = appendExtent(appendNumbers(data, s.file.serial, int(s.class), s.begun), s.lastIndex)
	}
	data = append(data, note...)
	data = append(data, disk.Checksum(data, 0)...)
	file, err := e.folder.fs.Open(unfinishedName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Truncate(int64(len(data))), file.Sync(), file.Close()); err != nil {
		return err
	}
	e.folder.doubt = e.folder.fs.Rename(unfinishedName, checkpointName)
	return e.folder.doubt
}

// removeOthers deletes the files that this edition does not use. What it fails to delete, the next will.
func (e *Edition) removeOthers() {
	used := map[int]bool{}
	for _, s := range e.shelves {
		used[s.file.serial] = true
	}
	e.folder.remove(func(serial int) bool { return !used[serial] })
}

func (f *folder) remove(isUnwanted func(serial int) bool) {
	names, _ := f.fs.List()
	for _, name := range names {
		if serial, ok := serialOf(name); ok && isUnwanted(serial) && f.doubt == nil {
			_ = f.fs.Remove(name)
		}
	}
}

// Read returns a page, which is valid until the buffer's next use. A number that is not in use has an empty page.
func (e *Edition) Read(number Number, buffer *Buffer) ([]byte, error) {
	s, slot, err := e.shelfOf(number)
	if s == nil {
		return nil, err
	}
	return s.read(slot, buffer)
}

// shelfOf returns nil for a number that is not in use.
func (e *Edition) shelfOf(number Number) (*shelf, int, error) {
	place, slot := number.place()
	if place >= len(e.shelves) {
		return nil, 0, nil
	}
	s := e.shelves[place]
	if s.loadOnce != nil {
		if err := s.loadOnce(); err != nil {
			return nil, 0, err
		}
	}
	if !s.holds(slot) {
		return nil, 0, nil
	}
	return s, slot, nil
}

// Size returns the bytes of the pages as they were last written whole, and of the deltas in memory.
// The pages are now no larger than the two together.
func (e *Edition) Size() (pages, deltas int) {
	for _, s := range e.shelves {
		pages, deltas = pages+s.liveBytes, deltas+len(s.deltas)
	}
	return pages, deltas
}

// Share returns another hold on the same pages, which is closed on its own.
func (e *Edition) Share() *Edition {
	for _, s := range e.shelves {
		s.file.users.Add(1)
	}
	return &Edition{folder: e.folder, count: e.count, shelves: slices.Clone(e.shelves)}
}

// ShareFiles is Share for a hold that may lie unused for long. It keeps only the files, and reads a shelf's
// indexes and deltas again when it needs them. It can be read and shared, and nothing else.
func (e *Edition) ShareFiles() *Edition {
	shared := e.Share()
	for i, s := range shared.shelves {
		bare := &shelf{file: s.file, class: s.class, lastIndex: s.lastIndex}
		bare.loadOnce, shared.shelves[i] = sync.OnceValue(bare.load), bare
	}
	return shared
}

// Close ends the edition, which nobody may be reading. A second call does nothing.
func (e *Edition) Close() {
	for _, s := range e.shelves {
		s.file.release()
	}
	e.shelves = nil
}
