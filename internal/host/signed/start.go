package signed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

// A copy need leave no trace on its original. So a process doubts each record that it finds as it starts (S7), unless a command
// has just begun or confirmed that. The command leaves an empty file of this name, which is good for one start.
const vouchedName = "vouched"

// watched holds the folders whose records this process has opened. A node's restart brings no doubt.
var watched sync.Map

// isUnwatched reports whether a record could have been copied, and the copy used, with nobody here to know.
func isUnwatched(h home.Home, id chain.LedgerID) bool {
	// These are read in the opposite order to that in which watch changes them.
	if exists(vouchedPath(h, id)) {
		return false
	}
	_, isWatched := watched.Load(Folder(h, id))
	return !isWatched && !slices.Contains(strings.Split(os.Getenv(handedOnName()), "\n"), Folder(h, id))
}

// handedOnName has the process's id in it, since children inherit the variable but have watched nothing.
func handedOnName() string { return fmt.Sprint("HARBOR_WATCHED_", os.Getpid()) }

// HandOn lets a program that is about to replace this one, in the same process, trust the records that this one does.
func HandOn() {
	var folders []string
	for folder := range watched.Range {
		folders = append(folders, folder.(string))
	}
	_ = os.Setenv(handedOnName(), strings.Join(folders, "\n")) // Without it the next program only doubts more.
}

func vouchedPath(h home.Home, id chain.LedgerID) string {
	return filepath.Join(Folder(h, id), vouchedName)
}

// doubtsAtStart reports whether S7 applies to a record only because this process is new.
func doubtsAtStart(h home.Home, id chain.LedgerID) bool {
	return isUnwatched(h, id) && signer.CanAffordDoubt(Folder(h, id))
}

// watch follows the opening of a signer, which has left its own mark of any doubt.
func (l Ledger) watch(folder disk.FS) error {
	watched.Store(Folder(l.Home, l.Genesis.Ledger), true)
	if err := folder.Remove(vouchedName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// isInUse reports whether a signer has the record open.
func (l Ledger) isInUse() bool {
	folder, err := disk.OpenDir(Folder(l.Home, l.Genesis.Ledger))
	if err == nil {
		_ = folder.Close() // Nothing was written.
	}
	return errors.Is(err, disk.ErrLocked)
}
