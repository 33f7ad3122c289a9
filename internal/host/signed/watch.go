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
// that run, and any other doubts it. An operator's word removes the file, and so holds for the next run.
const runPrefix = "run-"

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

func isRunOtherThan(run string) func(name string) bool {
	return func(name string) bool { return strings.HasPrefix(name, runPrefix) && name != run }
}

// isUnwatched reports whether a copy or a rollback of the record in a folder might have left no trace.
func isUnwatched(folder string) bool {
	names, err := disk.PeekNames(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) || signer.NamesNoBoot(names) {
		return true
	}
	return slices.ContainsFunc(names, isRunOtherThan(presentRun())) && (disk.PeekMemo(folder) == nil || !disk.ShowsCopies(folder))
}

// markRun may fail, since a full disk must not stop a vote. Any older mark then stays, and doubts more.
func markRun(folder disk.FS) {
	if mark, err := folder.Open(presentRun()); err == nil {
		_, _ = mark.Close(), removeRuns(folder, presentRun())
	}
}

func removeRuns(folder disk.FS, spared string) error {
	names, err := folder.List()
	for _, name := range names {
		if isRunOtherThan(spared)(name) {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	return err
}
