package largestate

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"harbor/internal/storage/disk"
)

const family = "paged-"

// numbered is a disk.FS of the files of one state. No state has the serial 0.
type numbered struct {
	fs     disk.FS
	serial int
	// unlisted is why the serial may be another state's. It fails List, and so an import before its first write.
	unlisted error
}

func (n numbered) prefix() string { return family + strconv.Itoa(n.serial) + "." }

func (n numbered) Open(name string) (disk.File, error) { return n.fs.Open(n.prefix() + name) }
func (n numbered) Rename(from, to string) error        { return n.fs.Rename(n.prefix()+from, n.prefix()+to) }
func (n numbered) Remove(name string) error            { return n.fs.Remove(n.prefix() + name) }

func (n numbered) List() (own []string, err error) {
	names, err := n.fs.List()
	for _, name := range names {
		if rest, isOwn := strings.CutPrefix(name, n.prefix()); isOwn {
			own = append(own, rest)
		}
	}
	return own, errors.Join(err, n.unlisted)
}

func (n numbered) explain(err error) error {
	return fmt.Errorf("in the files %s*: %w", n.prefix(), err)
}

func (n numbered) removeOthers() error {
	return n.remove(func(serial int) bool { return serial != n.serial })
}

func (n numbered) remove(goes func(serial int) bool) error {
	names, err := n.fs.List()
	for _, name := range names {
		if serial := serialOf(name); err == nil && serial > 0 && goes(serial) {
			// A checkpoint of the old state may still be running, and deleting files too.
			if err = n.fs.Remove(name); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	return err
}

// serialOf returns 0 for a file that is of no state in pages.
func serialOf(name string) int {
	rest, isPaged := strings.CutPrefix(name, family)
	if digits, _, found := strings.Cut(rest, "."); isPaged && found {
		serial, _ := strconv.Atoi(digits)
		return serial
	}
	return 0
}

// serialsIn returns those of a folder's states, in order.
func serialsIn(folder disk.FS) (serials []int, err error) {
	names, err := folder.List()
	for _, name := range names {
		if serial := serialOf(name); serial > 0 {
			serials = append(serials, serial)
		}
	}
	slices.Sort(serials)
	return slices.Compact(serials), err
}
