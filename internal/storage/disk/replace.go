package disk

import (
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// A Replacement is a file that appears at its path whole or not at all. Cleanup removes one that was
// not kept, and is harmless otherwise.
type Replacement struct {
	*renameio.PendingFile
	folder string
}

// Replace starts a file that is to take the place of whatever is at path.
func Replace(path string, mode os.FileMode) (*Replacement, error) {
	folder := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(folder), renameio.WithPermissions(mode))
	if err != nil {
		return nil, err
	}
	return &Replacement{file, folder}, nil
}

// Keep puts the file in place, durably. The library flushes the file but not its folder, so a crash
// could still undo the rename.
func (r *Replacement) Keep() error {
	if err := r.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDir(r.folder)
}
