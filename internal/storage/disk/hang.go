package disk

import (
	"container/list"
	"sync"
	"time"
)

// hangsAfter is far longer than a sound disk takes, since large files are flushed a little at a time.
const hangsAfter = 2 * time.Second

// Hangs reports whether a write or a flush in the folder has been under way for seconds.
func (d *Dir) Hangs() bool {
	d.busy.mu.Lock()
	defer d.busy.mu.Unlock()
	oldest := d.busy.began.Front()
	return oldest != nil && time.Since(oldest.Value.(time.Time)) > hangsAfter
}

// busyCalls holds when each call under way began, the oldest first.
type busyCalls struct {
	mu    sync.Mutex
	began list.List
}

func (b *busyCalls) begin() *list.Element {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.began.PushBack(time.Now())
}

func (b *busyCalls) end(call *list.Element) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.began.Remove(call)
}

type watchedFile struct {
	file
	busy *busyCalls
}

func (f watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.busy.end(f.busy.begin())
	return f.file.WriteAt(data, offset)
}

func (f watchedFile) Sync() error {
	defer f.busy.end(f.busy.begin())
	return f.file.Sync()
}
