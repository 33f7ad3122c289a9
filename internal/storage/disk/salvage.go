package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
)

const (
	// asideMark stands between the name that a file had and a number.
	asideMark = ".unreadable-"
	// mostWatched bounds the pages of one file that Healed tries.
	mostWatched = 8
	pageBytes   = 4 << 10
)

// A Salvage keeps a folder's files that have a bad sector out of a node's way. Nobody can tell whether such an error will
// pass, and the file may hold the only copy of a block. So it is renamed and never changed, and each start reads what it can of it.
type Salvage struct {
	fs FS

	mutex sync.Mutex
	// unread has, for each file that is aside, the offsets of the first pages that could not be read.
	unread map[string][]int64
}

// NewSalvage returns that of a folder.
func NewSalvage(fs FS) *Salvage { return &Salvage{fs: fs, unread: map[string][]int64{}} }

// SetAside takes the error with which the use of a file has failed. It returns nil if the file had a bad sector and is now
// out of the way. A nil Salvage sets nothing aside.
func (s *Salvage) SetAside(name string, cause error) error {
	if s == nil || !IsUnreadable(cause) {
		return cause
	}
	// A write or a flush fails with the same error.
	if !IsUnreadable(s.use(name, readAll)) {
		return cause
	}
	names, err := s.fs.List()
	// One of these numbers is free. No older file makes way, since each may hold the only copy of a block or a vote.
	for number := 1; err == nil && number <= len(names)+1; number++ {
		if aside := fmt.Sprint(name, asideMark, number); !slices.Contains(names, aside) {
			return s.fs.Rename(name, aside)
		}
	}
	return errors.Join(cause, err)
}

func readAll(file File) error {
	size, err := file.Size()
	if err == nil {
		_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, size))
	}
	return err
}

func (s *Salvage) use(name string, use func(File) error) error {
	file, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// An Aside is a file that has been set aside. As an FS it is a folder in which every name leads to that file, with zeros
// in place of what cannot be read.
type Aside struct {
	// Was is the name that it had.
	Was, Name string
	FS
	salvage *Salvage
}

// Files returns those that are aside, by name and then by number.
func (s *Salvage) Files() (files []Aside, _ error) {
	if s == nil {
		return nil, nil
	}
	names, err := s.fs.List()
	for _, name := range names {
		if was, _, isAside := strings.Cut(name, asideMark); isAside {
			files = append(files, Aside{was, name, s.fs, s})
		}
	}
	slices.SortFunc(files, func(a, b Aside) int {
		return cmp.Or(cmp.Compare(a.Was, b.Was), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return files, err
}

// Open opens the file for reading only.
func (a Aside) Open(string) (File, error) {
	file, err := a.FS.Open(a.Name)
	if err != nil {
		return nil, err
	}
	return wornFile{file, a}, nil
}

type wornFile struct {
	File
	of Aside
}

func (wornFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (wornFile) Truncate(int64) error               { return errors.ErrUnsupported }

func (f wornFile) ReadAt(into []byte, offset int64) (int, error) {
	if read, err := f.File.ReadAt(into, offset); !IsUnreadable(err) {
		return read, err
	}
	for done := 0; done < len(into); {
		at := offset + int64(done)
		read, err := f.File.ReadAt(into[done:min(len(into), done+int(pageBytes-at%pageBytes))], at)
		if IsUnreadable(err) {
			// Its checksum will fail anyway, and each try at a bad sector may take seconds.
			clear(into[done:])
			f.of.salvage.note(f.of.Name, at)
			break
		}
		if done += read; err != nil {
			return done, err
		}
	}
	return len(into), nil
}

func (s *Salvage) note(name string, offset int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if page := offset - offset%pageBytes; len(s.unread[name]) < mostWatched && !slices.Contains(s.unread[name], page) {
		s.unread[name] = append(s.unread[name], page)
	}
}

// Unread returns the files that are aside, and that this process has failed to read.
func (s *Salvage) Unread() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.unread))
}

// Healed returns one of those in which a bad page can now be read, or "".
func (s *Salvage) Healed() string {
	s.mutex.Lock()
	unread := maps.Clone(s.unread)
	s.mutex.Unlock()
	files, _ := s.Files()
	for _, aside := range files {
		for _, offset := range unread[aside.Name] {
			var read int
			err := s.use(aside.Name, func(file File) (err error) {
				read, err = file.ReadAt(make([]byte, pageBytes), offset)
				return err
			})
			if read > 0 && !IsUnreadable(err) {
				return aside.Name
			}
		}
	}
	return ""
}
