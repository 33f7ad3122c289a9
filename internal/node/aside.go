package node

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"harbor/internal/consensus/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// A start must read the vote journal and the open segments whole, since they hold what the node has signed. One that
// cannot be read is set aside as NAME~NUMBER.unreadable, and the node starts as one that knows of a loss. So it takes
// from its peers what the file held, and waits if they cannot vouch for that. The failure may pass and the file be the
// only copy, so each start tries to put it back.
const (
	// lackedSuffix says that the node has yet to get over the lack of the file.
	lackedSuffix = ".unreadable"
	// keptSuffix says that it has, but peers may have pruned some of the file's blocks. It also keeps the sector out of use.
	keptSuffix = ".kept"
)

// An aside looks after those files of one folder.
type aside struct {
	fs disk.FS
	// mutex keeps isCured from opening a name that has just gone, which would make it anew.
	mutex sync.Mutex
}

func isLacked(name string) bool { return strings.HasSuffix(name, lackedSuffix) }

// each calls do for every file that is aside, with the name that it had.
func (a *aside) each(do func(name, original string) error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	names, err := a.fs.List()
	for _, name := range names {
		if original, _, found := strings.Cut(name, "~"); found && (isLacked(name) || strings.HasSuffix(name, keptSuffix)) {
			err = errors.Join(err, do(name, original))
		}
	}
	return err
}

// setAside returns the errors of the files that it has moved.
func (a *aside) setAside() (causes []error, _ error) {
	names, err := a.fs.List()
	if err != nil {
		return nil, err
	}
	needed := blockstore.Unsealed(names)
	if slices.Contains(names, signer.FileName) {
		needed = append(needed, signer.FileName)
	}
	for _, name := range needed {
		if _, cause := a.read(name); disk.IsUnreadable(cause) {
			if err := a.move(name, lackedSuffix); err != nil {
				return nil, err
			}
			causes = append(causes, cause)
		}
	}
	return causes, nil
}

// move gives a file a name that no other has.
func (a *aside) move(original, suffix string) error {
	names, err := a.fs.List()
	if err != nil {
		return err
	}
	for number := 1; ; number++ {
		name := fmt.Sprint(original, "~", number)
		if !slices.Contains(names, name+lackedSuffix) && !slices.Contains(names, name+keptSuffix) {
			return a.fs.Rename(original, name+suffix)
		}
	}
}

func (a *aside) read(name string) (size int64, _ error) {
	file, err := a.fs.Open(name)
	if err != nil {
		return 0, err
	}
	if size, err = file.Size(); err == nil {
		_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, size))
	}
	return size, errors.Join(err, file.Close())
}

// fits reports whether a file can be put back. One that the node has got over takes the place of no blocks.
func (a *aside) fits(name, original string) bool {
	present, err := a.sizeIfAny(original)
	if err != nil || present > 0 && !isLacked(name) {
		return false
	}
	if _, err := a.read(name); err != nil {
		return false
	}
	return original == signer.FileName || blockstore.MayReplace(a.fs, name, original)
}

func (a *aside) sizeIfAny(name string) (int64, error) {
	if names, err := a.fs.List(); err != nil || !slices.Contains(names, name) {
		return 0, err
	}
	return a.read(name)
}

func (a *aside) putBack() error {
	return a.each(func(name, original string) error {
		switch {
		case !a.fits(name, original):
			return nil
		case original == signer.FileName:
			return signer.Rejoin(a.fs, name)
		}
		present, err := a.sizeIfAny(original)
		if err == nil && present > 0 {
			err = a.move(original, keptSuffix)
		}
		if err != nil {
			return err
		}
		return a.fs.Rename(name, original)
	})
}

// isCured reports whether some files are lacked, and a start would put them all back.
func (a *aside) isCured() bool {
	lacked, fitting := 0, 0
	err := a.each(func(name, original string) error {
		if isLacked(name) {
			if lacked++; a.fits(name, original) {
				fitting++
			}
		}
		return nil
	})
	return err == nil && lacked > 0 && fitting == lacked
}

// getOver is for a node that no longer needs to know what it had signed.
func (a *aside) getOver() error {
	return a.each(func(name, original string) error {
		switch {
		case original == signer.FileName:
			return a.fs.Remove(name)
		case isLacked(name):
			return a.fs.Rename(name, strings.TrimSuffix(name, lackedSuffix)+keptSuffix)
		}
		return nil
	})
}
