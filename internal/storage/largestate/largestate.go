// Package largestate keeps a node's state in pages in its data folder, once that is too large for memory.
//
// The files of one state share a prefix with a serial number. So a state that is being fetched from peers
// can grow beside the one in use, and takes its place by having the higher number once it is whole.
package largestate

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"harbor/internal/memlimit"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/pagestore"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// Two empty files carry a failure over a restart.
const (
	// doubtName says that a read has failed. The next start then checks every page, where it would otherwise stop at the
	// same one again and again.
	doubtName = "doubted"
	// mendingName takes its place while peers are asked for the pages that failed. A start that finds it gives those up.
	mendingName = "mending"
)

// ErrNotStored says that a state was sound, but that the folder could not take it.
var ErrNotStored = errors.New("cannot put the state on the disk")

// A Folder is where a node keeps a large state. With the zero value, every state stays in memory.
type Folder struct {
	FS disk.FS
	// Free, if set, returns the room that is left there, or 0 if that is not known.
	Free func() int64
	// FromBytes is the size of snapshot from which a state is large.
	FromBytes int64
	// Limits are those of a calm ledger. Spare, if set, returns the free memory, of which a busy one may take more.
	Limits state.Limits
	Spare  func() uint64
	// OfferEvery, if not 0, is the number of blocks between the checkpoints that peers may fetch.
	OfferEvery uint64
	// OnFailure, if set, hears of each failed read of a state in use, on the reader's goroutine.
	OnFailure func(error)
	Log       *slog.Logger
}

// Usual has the sizes of a real node's Folder. A state goes to disk at about three million balances. The cache holds the
// stub of every page of a hundred million, and what is in use. Fewer deltas would mean more writes: see journal/paged-nodes.md.
// Only tests change it.
var Usual = Folder{FromBytes: 96 << 20, Limits: state.Limits{CacheBytes: 192 << 20, DeltaBytes: 144 << 20}}

// In returns a real node's Folder.
func In(dir *disk.Dir, log *slog.Logger, onFailure func(error)) Folder {
	f := Usual
	f.FS, f.Free, f.Log, f.OnFailure = dir, dir.FreeBytes, log, onFailure
	f.Spare = memlimit.Spare
	return f
}

// Takes reports whether a state belongs on disk, by its snapshot's LastingBytes.
func (f Folder) Takes(snapshotBytes int64) bool { return f.FS != nil && snapshotBytes >= f.FromBytes }

// HasRoom reports false only if so many more bytes are known not to fit.
func (f Folder) HasRoom(bytes int64) bool {
	if f.Free == nil {
		return true
	}
	free := f.Free()
	return free == 0 || free >= bytes
}

// Load returns a snapshot's state. A large one replaces the folder's, and keeps the snapshot's note.
func (f Folder) Load(file *snapshot.File) (*state.Tree, error) { return f.load(file, file.Note()) }

// LoadFirst is Load for a ledger's first state, whose note is left out.
func (f Folder) LoadFirst(source io.ReaderAt, size int64) (*state.Tree, error) {
	file, err := snapshot.Open(source, size)
	if err != nil {
		return nil, err
	}
	return f.load(file, nil)
}

func (f Folder) load(file *snapshot.File, note []byte) (*state.Tree, error) {
	if !f.Takes(file.LastingBytes()) {
		return file.Load()
	}
	pages := f.Begin(note)
	defer pages.Abandon()
	tree, err := file.LoadInto(pages)
	if disk.IsFull(err) {
		// The node must start if it is to prune, and it has most likely run in memory until now.
		cmp.Or(f.Log, slog.New(slog.DiscardHandler)).Warn("the disk has no room for the state's pages, so the whole state stays in memory until the next start",
			"needs_mib", file.RoughBytes()>>20)
		return file.Load()
	}
	if err != nil {
		return nil, err
	}
	if err := pages.Replace(); err != nil {
		tree.Close()
		return nil, err
	}
	return tree, nil
}

// An Import is a snapshot.Sink that writes to the folder.
type Import struct {
	*state.Importer
	folder Folder
	files  numbered
	note   []byte
	// isSpare says that the state is whole, and has not replaced the folder's.
	isSpare bool
}

// Begin starts a state that is to replace the folder's. Resume passes over one that has no note.
func (f Folder) Begin(note []byte) *Import {
	serials, err := serialsIn(f.FS)
	files := numbered{fs: f.FS, serial: slices.Max(append(serials, 0)) + 1, unlisted: err}
	return &Import{Importer: state.NewImporter(files), folder: f, files: files, note: note}
}

// Tree makes the state durable, and opens it.
func (i *Import) Tree() (tree *state.Tree, err error) {
	if err = i.Commit(i.Root(), i.note); err == nil {
		i.isSpare = true
		tree, _, err = i.folder.open(i.files)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotStored, err)
	}
	return tree, nil
}

// Replace comes after Tree, and deletes the state before. A tree that is open on that stays readable.
func (i *Import) Replace() error {
	i.isSpare = false
	if err := i.files.removeOthers(); err != nil {
		return fmt.Errorf("%w: %w", ErrNotStored, err)
	}
	return nil
}

// Abandon deletes what has been written, unless that has replaced the folder's state.
func (i *Import) Abandon() {
	if i.Importer.Abandon(); i.isSpare {
		// The next start deletes whatever is left.
		_ = i.files.remove(func(serial int) bool { return serial == i.files.serial })
		i.isSpare = false
	}
}

// Resume returns the folder's state with its note, or nil if there is none. It deletes what an import left
// unfinished, and a state that it finds damaged, for which the error wraps pagestore.ErrDamaged. A state that peers could mend
// is returned, and has a Damage.
func (f Folder) Resume() (*state.Tree, []byte, error) {
	if f.FS == nil {
		return nil, nil, nil
	}
	serials, err := serialsIn(f.FS)
	if err != nil {
		return nil, nil, err
	}
	for _, serial := range slices.Backward(serials) {
		files := numbered{fs: f.FS, serial: serial}
		switch tree, note, err := f.open(files); {
		case errors.Is(err, pagestore.ErrNoCheckpoint):
		case errors.Is(err, pagestore.ErrDamaged):
			return nil, nil, errors.Join(err, f.Clear())
		case err != nil:
			return nil, nil, err
		case len(note) == 0:
			tree.Close()
			return nil, nil, f.Clear()
		default:
			if err := files.removeOthers(); err != nil {
				tree.Close()
				return nil, nil, err
			}
			return tree, note, nil
		}
	}
	return nil, nil, f.Clear()
}

// Clear deletes every state in pages.
func (f Folder) Clear() error { return numbered{fs: f.FS}.removeOthers() }

func (f Folder) open(files numbered) (*state.Tree, []byte, error) {
	names, err := files.List()
	if err != nil {
		return nil, nil, err
	}
	if slices.Contains(names, mendingName) {
		return nil, nil, files.explain(fmt.Errorf("%w, and peers did not mend it", pagestore.ErrDamaged))
	}
	tree, note, err := state.Open(files, f.Limits)
	if err == nil && slices.Contains(names, doubtName) {
		if err = inspect(tree, files); err != nil {
			tree.Close()
		}
	}
	if err != nil {
		return nil, nil, files.explain(err)
	}
	tree.Watch(func(cause error) {
		// Without the mark, the next start meets the failure for itself.
		if mark, err := files.Open(doubtName); err == nil {
			_ = mark.Close()
		}
		if f.OnFailure != nil {
			f.OnFailure(fmt.Errorf("%w; the next start checks every page, and replaces those that fail", files.explain(cause)))
		}
	})
	return tree, note, nil
}

// inspect checks every page of a state that is in doubt. It fails only if they must all be made again.
func inspect(tree *state.Tree, files numbered) error {
	err := tree.Verify()
	if damage := tree.Damage(); damage != nil {
		damage.OnMended = append(damage.OnMended, func() error { return files.Remove(mendingName) })
		return files.Rename(doubtName, mendingName)
	}
	if err != nil {
		return err
	}
	return files.Remove(doubtName)
}
