package accountindex

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/google/renameio/v2"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

const (
	postingBytes = len(posting{})
	pagePostings = 256
	pageBytes    = int64(pagePostings*postingBytes + disk.ChecksumBytes)
)

// A span is the heights that a file covers. Its level says how often its postings have been merged.
type span struct {
	first, last uint64
	level       int
}

// The name has the format's version, so a release with another makes its index afresh.
const nameFormat = "%d-%d.%d.v2"

func (s span) name() string { return fmt.Sprintf(nameFormat, s.first, s.last, s.level) }

// spanOf returns the zero span for any other file's name.
func spanOf(name string) (s span) {
	if _, err := fmt.Sscanf(name, nameFormat, &s.first, &s.last, &s.level); err != nil || s.name() != name || s.last < s.first {
		return span{}
	}
	return s
}

// A run is a file of postings in order, in pages that each end in a checksum. It never changes.
// Its last page is the only one that is not full, so a file that was cut anywhere shows it there.
type run struct {
	span
	file *os.File
	size int64
}

// seed starts the pages' checksums, so that a file under another span's name fails them too.
func (s span) seed() int64 { return int64(crc32.ChecksumIEEE([]byte(s.name()))) }

func (r *run) lastPage() int64 { return r.size / pageBytes }

// A damage is a page that cannot be read as it was written.
type damage struct {
	run   *run
	cause error
}

func (d *damage) Error() string { return fmt.Sprintf("%s is damaged: %v", d.run.file.Name(), d.cause) }

// readPage returns a page's postings, once it has checked them.
func (r *run) readPage(number int64, buffer *[pageBytes]byte) ([]byte, error) {
	offset := number * pageBytes
	page := buffer[:min(pageBytes, r.size-offset)]
	if _, err := r.file.ReadAt(page, offset); err != nil {
		return nil, &damage{r, err}
	}
	postings, ok := disk.Checked(page, r.seed()+offset)
	if !ok || len(postings)%postingBytes != 0 {
		return nil, &damage{r, fmt.Errorf("the page at byte %d fails its checksum", offset)}
	}
	return postings, nil
}

func openRun(dir string, s span) (*run, error) {
	file, err := os.Open(filepath.Join(dir, s.name()))
	if err != nil {
		return nil, err
	}
	r := &run{span: s, file: file}
	if r.size, err = file.Seek(0, io.SeekEnd); err == nil {
		_, err = r.readPage(r.lastPage(), new([pageBytes]byte))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// A writer puts postings into pages. Its buffer keeps the first error for Flush.
type writer struct {
	out  *bufio.Writer
	page []byte
	seed int64
}

func (w *writer) add(p posting) {
	if w.page = append(w.page, p[:]...); len(w.page) == pagePostings*postingBytes {
		w.endPage()
	}
}

func (w *writer) endPage() {
	w.page = append(w.page, disk.Checksum(w.page, w.seed)...)
	_, _ = w.out.Write(w.page)
	w.page, w.seed = w.page[:0], w.seed+pageBytes
}

// createRun gives a file its name only once it is whole and flushed.
func createRun(dir string, s span, fill func(*writer) error) (*run, error) {
	pending, err := renameio.NewPendingFile(filepath.Join(dir, s.name()), renameio.WithTempDir(dir))
	if err != nil {
		return nil, err
	}
	defer func() { _ = pending.Cleanup() }() // Open removes what is left.
	w := &writer{out: bufio.NewWriterSize(pending, 1<<20), seed: s.seed()}
	if err := fill(w); err != nil {
		return nil, err
	}
	w.endPage()
	if err := w.out.Flush(); err != nil {
		return nil, err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return nil, err
	}
	return openRun(dir, s)
}

func writeRun(dir string, s span, sorted []posting) (*run, error) {
	return createRun(dir, s, func(w *writer) error {
		for _, p := range sorted {
			w.add(p)
		}
		return nil
	})
}

func mergeRuns(dir string, runs []*run) (*run, error) {
	return createRun(dir, span{runs[0].first, runs[len(runs)-1].last, runs[0].level + 1}, func(w *writer) (err error) {
		var readers []*reader
		for _, r := range runs {
			if each := (&reader{run: r}); each.next() {
				readers = append(readers, each)
			} else if each.err != nil {
				return each.err
			}
		}
		for len(readers) > 0 && err == nil {
			least := slices.MinFunc(readers, func(a, b *reader) int { return compare(a.at, b.at) })
			if w.add(least.at); !least.next() {
				readers, err = slices.DeleteFunc(readers, func(r *reader) bool { return r == least }), least.err
			}
		}
		return err
	})
}

// A reader goes through a run's postings.
type reader struct {
	run      *run
	nextPage int64
	buffer   [pageBytes]byte
	unread   []byte
	at       posting
	err      error
}

func (r *reader) next() bool {
	if len(r.unread) == 0 && r.err == nil && r.nextPage <= r.run.lastPage() {
		r.unread, r.err = r.run.readPage(r.nextPage, &r.buffer)
		r.nextPage++
	}
	if len(r.unread) == 0 {
		return false
	}
	r.at, r.unread = posting(r.unread), r.unread[postingBytes:]
	return true
}

// appendHeights adds an account's from a height on, until there are most.
func (r *run) appendHeights(heights []uint64, account chain.Address, from uint64, most int) ([]uint64, error) {
	wanted, postings := postingOf(account, from), &reader{run: r}
	// The first page that reaches the wanted posting. Only full pages are probed.
	postings.nextPage = int64(sort.Search(int(r.lastPage()), func(number int) bool {
		page, err := r.readPage(int64(number), &postings.buffer)
		postings.err = cmp.Or(postings.err, err)
		return err != nil || compare(posting(page[len(page)-postingBytes:]), wanted) >= 0
	}))
	for len(heights) < most && postings.next() {
		if compare(postings.at, wanted) < 0 {
			continue
		}
		if !postings.at.isOf(account) {
			break
		}
		heights = append(heights, postings.at.height())
	}
	return heights, postings.err
}
