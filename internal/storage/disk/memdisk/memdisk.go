// Package memdisk is a disk.FS in memory that can lose power, fail a flush, fill up, rot and wear out. Given
// the same calls and the same random numbers it does the same, so a seed replays any failure.
package memdisk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"harbor/internal/storage/disk"
)

// ErrFailed is the error of a disk that FailAfter has stopped, and of a file that was open in a crash.
var ErrFailed = errors.New("the disk has failed")

// never is a count that no test reaches.
const never = math.MaxInt64

// A Disk is a folder in memory. It is safe for concurrent use.
type Disk struct {
	mutex sync.Mutex
	files map[string]*content
	// boot counts the crashes, which is how a file knows that it has been through one.
	boot        int
	capacity    int64
	changesLeft int64
	flushes     int
	// flushFailure decides what the next flush loses, if that is to fail.
	flushFailure *rand.Rand
	now          func() time.Time
	label        []byte
}

// New returns an empty disk without a limit on its size.
func New() *Disk {
	return &Disk{files: map[string]*content{}, capacity: never, changesLeft: never, now: func() time.Time { return time.Unix(0, 0) }}
}

// Open opens a file, and creates it if it is absent.
func (d *Disk) Open(name string) (disk.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil {
		if err := d.spendChange(); err != nil {
			return nil, err
		}
		d.files[name] = d.newContent(pages{})
	}
	return &file{disk: d, content: d.files[name], boot: d.boot}, nil
}

// List returns the names of the files in order.
func (d *Disk) List() ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.names(), nil
}

// Rename replaces any file called to.
func (d *Disk) Rename(from, to string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	moved, err := d.unlink(from)
	if err == nil {
		d.files[to], moved.stamp.Changed = moved, d.now()
	}
	return err
}

// Remove deletes a file.
func (d *Disk) Remove(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err := d.unlink(name)
	return err
}

// Crash cuts the power. Each change that was not flushed is kept, torn or dropped, open files stop
// working, and a disk that FailAfter stopped works again.
func (d *Disk) Crash(rng *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range d.names() {
		d.files[name].crash(rng)
	}
	d.boot++
	d.changesLeft = never
}

// Clone returns an image of the disk as it is now, all flushed and without limits. Its files keep their stamps.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := New()
	clone.label = d.label
	for name, c := range d.files {
		clone.files[name] = &content{data: c.data.clone(), stamp: c.stamp}
	}
	return clone
}

// Damage changes one byte of a file that is not empty, and returns its name, or "" if there is none.
func (d *Disk) Damage(rng *rand.Rand) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	names := slices.DeleteFunc(d.names(), func(name string) bool { return d.files[name].data.size == 0 })
	if len(names) == 0 {
		return ""
	}
	name := names[rng.IntN(len(names))]
	data := &d.files[name].data
	offset := int64(rng.IntN(int(data.size)))
	data.write(offset, []byte{data.read(offset, 1)[0] ^ byte(1+rng.IntN(255))})
	return name
}

// SetCapacity limits the sum of the files' sizes. A write past it stores what fits and fails with
// syscall.ENOSPC. Zero or less lifts the limit.
func (d *Disk) SetCapacity(bytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.capacity = bytes; bytes <= 0 {
		d.capacity = never
	}
}

// FailAfter lets that many more changes succeed: writes, truncations, flushes, creations, renames
// and removals. All later ones fail with ErrFailed, until Crash. A negative count lifts the limit.
func (d *Disk) FailAfter(changes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.changesLeft = int64(changes); changes < 0 {
		d.changesLeft = never
	}
}

// FailFlush makes the next flush that has something to write fail with syscall.EIO. What it does not
// write can still be read, until a crash. A nil rng calls the failure off.
func (d *Disk) FailFlush(rng *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.flushFailure = rng
}

// Used returns the sum of the files' sizes.
func (d *Disk) Used() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.used()
}

// Flushes returns how often a file has been flushed.
func (d *Disk) Flushes() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.flushes
}

func (d *Disk) names() []string { return slices.Sorted(maps.Keys(d.files)) }

func (d *Disk) used() (bytes int64) {
	for _, c := range d.files {
		bytes += c.data.size
	}
	return bytes
}

// fit returns how much of a write there is room for.
func (d *Disk) fit(c *content, data []byte, offset int64) ([]byte, error) {
	if d.capacity == never {
		return data, nil
	}
	room := max(d.capacity-d.used(), 0) + c.data.size - offset
	if room < int64(len(data)) {
		return data[:max(room, 0)], syscall.ENOSPC
	}
	return data, nil
}

func (d *Disk) spendChange() error {
	if d.changesLeft == 0 {
		return ErrFailed
	}
	d.changesLeft--
	return nil
}

func (d *Disk) unlink(name string) (*content, error) {
	c := d.files[name]
	if c == nil {
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	if err := d.spendChange(); err != nil {
		return nil, err
	}
	delete(d.files, name)
	return c, nil
}
