package signed

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

// While no process holds a record, its seal watches for copies and its memo for rollbacks. Where either cannot, only the
// process that last signed from the record knows that it has not been replaced. So an empty file beside the record names
// that run, and any other doubts it. An operator's word puts anyRun in its place, and so holds for the next run.
const (
	runPrefix = "run-"
	anyRun    = runPrefix + "next"
)

// runVariable hands the run on to the program that takes over this process at a planned restart.
const runVariable = "HARBOR_RUN"

// presentRun begins with the process's id, so a child does not inherit it. That alone is the same in every container.
var presentRun = sync.OnceValue(func() string {
	own, run := fmt.Sprint(runPrefix, os.Getpid(), "-"), os.Getenv(runVariable)
	if !strings.HasPrefix(run, own) {
		run = own + rand.Text()
		_ = os.Setenv(runVariable, run) // Otherwise the next program doubts.
	}
	return run
})

func isRun(name string) bool { return strings.HasPrefix(name, runPrefix) }

func isAnotherRun(name string) bool { return isRun(name) && name != presentRun() && name != anyRun }

// isUnwatched reports whether a copy or a rollback of the record in a folder might have left no trace.
func isUnwatched(folder string) bool {
	names, err := disk.PeekNames(folder)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist), signer.NamesNoBoot(names):
		return true
	case signer.HasRecord(names) && !slices.ContainsFunc(names, isRun):
		// Release 0.5.0 left no seal either. To doubt that would stop a network whose upgrade one validator misses.
		return disk.PeekMemo(folder) == nil
	}
	return slices.ContainsFunc(names, isAnotherRun) && (disk.PeekMemo(folder) == nil || !disk.ShowsCopies(folder))
}

// markRun replaces the marks of all other runs.
func markRun(folder disk.FS, run string) error {
	mark, err := folder.Open(run)
	if err != nil {
		return err
	}
	_ = mark.Close() // It is empty.
	names, err := folder.List()
	for _, name := range names {
		if isRun(name) && name != run {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	return err
}
