package accountindex

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/google/renameio/v2"

	"harbor/chain"
)

const postingBytes = int64(len(posting{}))

// A span is the heights that a file covers. Its level says how often its postings have been merged.
type span struct {
	first, last uint64
	level       int
}

// The name has the format's version, so a release with another makes its index afresh.
const nameFormat = "%d-%d.%d.v1"

func (s span) name() string { return fmt.Sprintf(nameFormat, s.first, s.last, s.level) }

// spanOf returns the zero span for any other file's name.
func spanOf(name string) (s span) {
	if _, err := fmt.Sscanf(name, nameFormat, &s.first, &s.last, &s.level); err != nil || s.name() != name || s.last < s.first {
		return span{}
	}
	return s
}

// A run is a file of postings in order. It never changes.
type run struct {
	span
	file  *os.File
	count int64
}

func openRun(dir string, s span) (*run, error) {
	file, err := os.Open(filepath.Join(dir, s.name()))
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size%postingBytes != 0 {
		return nil, errors.Join(cmp.Or(err, io.ErrUnexpectedEOF), file.Close())
	}
	return &run{s, file, size / postingBytes}, nil
}

// createRun gives a file its name only once it is whole and flushed.
func createRun(dir string, s span, fill func(*bufio.Writer) error) (*run, error) {
	pending, err := renameio.NewPendingFile(filepath.Join(dir, s.name()), renameio.WithTempDir(dir))
	if err != nil {
		return nil, err
	}
	defer func() { _ = pending.Cleanup() }() // Open removes what is left.
	out := bufio.NewWriterSize(pending, 1<<20)
	if err := cmp.Or(fill(out), out.Flush()); err != nil {
		return nil, err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return nil, err
	}
	return openRun(dir, s)
}

func writeRun(dir string, s span, sorted []posting) (*run, error) {
	return createRun(dir, s, func(out *bufio.Writer) (err error) {
		for i := 0; i < len(sorted) && err == nil; i++ {
			_, err = out.Write(sorted[i][:])
		}
		return err
	})
}

func mergeRuns(dir string, runs []*run) (*run, error) {
	return createRun(dir, span{runs[0].first, runs[len(runs)-1].last, runs[0].level + 1}, func(out *bufio.Writer) (err error) {
		var readers []*reader
		for _, r := range runs {
			if each := r.readFrom(0, 256<<10); each.next() {
				readers = append(readers, each)
			} else if each.err != nil {
				return each.err
			}
		}
		for len(readers) > 0 && err == nil {
			least := slices.MinFunc(readers, func(a, b *reader) int { return compare(a.at, b.at) })
			if _, err = out.Write(least.at[:]); !least.next() {
				readers, err = slices.DeleteFunc(readers, func(r *reader) bool { return r == least }), cmp.Or(err, least.err)
			}
		}
		return err
	})
}

// A reader goes through a run's postings.
type reader struct {
	in  *bufio.Reader
	at  posting
	err error
}

func (r *run) readFrom(place int64, buffer int) *reader {
	return &reader{in: bufio.NewReaderSize(io.NewSectionReader(r.file, place*postingBytes, (r.count-place)*postingBytes), buffer)}
}

func (r *reader) next() bool {
	_, err := io.ReadFull(r.in, r.at[:])
	if !errors.Is(err, io.EOF) {
		r.err = err
	}
	return err == nil
}

// appendHeights adds an account's from a height on, until there are most.
func (r *run) appendHeights(heights []uint64, account chain.Address, from uint64, most int) (_ []uint64, err error) {
	var probe posting
	first := sort.Search(int(r.count), func(place int) bool {
		_, failure := r.file.ReadAt(probe[:], int64(place)*postingBytes)
		err = cmp.Or(err, failure)
		return compare(probe, postingOf(account, from)) >= 0
	})
	postings := r.readFrom(int64(first), 4<<10)
	for len(heights) < most && postings.next() && postings.at.isOf(account) {
		heights = append(heights, postings.at.height())
	}
	return heights, cmp.Or(err, postings.err)
}
