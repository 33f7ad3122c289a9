package pagestore

import (
	"cmp"
	"fmt"
	"slices"

	"harbor/internal/storage/disk"
)

const (
	// fullShelfBytes is the size from which a shelf takes no new page. It bounds the work of writing one afresh.
	fullShelfBytes = 32 << 20
	// slackBytes is the waste that any file may have.
	slackBytes = 64 << 10
	// orderedAtOnce is how many pages a rewrite fetches together. A block's own reads may have to wait behind them.
	orderedAtOnce = 256
)

// A Writer makes one edition. A folder has one at a time, which belongs to one goroutine. After a
// failure its methods do nothing, and Err and Commit return the cause.
type Writer struct {
	next *Edition
	// batches has an entry for each shelf, which is nil until that changes.
	batches []*batch
	// filling holds, for each class, the first shelf that may have room.
	filling map[Class]int
	// The files after oldSerial are this writer's own.
	oldSerial int
	err       error
}

// Create starts an edition without pages. Its Commit replaces any that the folder holds.
func Create(fs disk.FS) *Writer {
	folder, _, err := openFolder(fs)
	return &Writer{next: &Edition{folder: folder}, filling: map[Class]int{}, oldSerial: folder.lastSerial, err: err}
}

// Next starts the edition after this one, which must be the folder's last.
func (e *Edition) Next() *Writer {
	// What a crash left behind may be all that fills the disk.
	e.removeOthers()
	next := e.Share()
	next.count++
	return &Writer{
		next: next, batches: make([]*batch, len(e.shelves)), filling: map[Class]int{}, oldSerial: e.folder.lastSerial, err: e.folder.doubt,
	}
}

// Err returns the first failure.
func (w *Writer) Err() error { return w.err }

func (w *Writer) batch(shelf int) *batch {
	if w.batches[shelf] == nil {
		w.batches[shelf] = batchOn(w.next.shelves[shelf])
		w.next.shelves[shelf] = &w.batches[shelf].shelf
	}
	return w.batches[shelf]
}

// newShelf returns nil after a failure.
func (w *Writer) newShelf(class Class) *shelf {
	folder, s := w.next.folder, &shelf{class: class, begun: w.next.count}
	folder.lastSerial++
	if s.file, w.err = openFile(folder.fs, folder.lastSerial); w.err != nil {
		return nil
	}
	return s
}

// Add stores a new page, which is not empty and has at most a few MiB.
func (w *Writer) Add(class Class, page []byte) Number {
	for ; w.err == nil; w.filling[class]++ {
		shelf := w.filling[class]
		if shelf == len(w.batches) {
			added := w.newShelf(class)
			if added == nil {
				break
			}
			w.next.shelves, w.batches = append(w.next.shelves, added), append(w.batches, nil)
		}
		s, slot := w.next.shelves[shelf], 0
		if s.class != class || s.liveBytes >= fullShelfBytes {
			continue
		}
		if b := w.batches[shelf]; b != nil {
			slot = b.firstFree
		}
		for s.holds(slot) {
			slot++
		}
		if slot < shelfSlots {
			b := w.batch(shelf)
			b.firstFree, w.err = slot+1, b.put(slot, page)
			return numberOf(shelf, slot)
		}
	}
	return 0
}

// Change gives a page of the last edition new content, which is what delta makes of the old.
func (w *Writer) Change(number Number, page []byte, delta *Delta) {
	if w.err != nil || len(delta.edits) == 0 {
		return
	}
	shelf, slot := number.place()
	var room [maxDeltas][]byte
	if b := w.batch(shelf); 2*len(delta.edits) < len(page) && len(b.deltasOf(slot, room[:0])) < maxDeltas {
		b.noteDelta(slot, delta.edits)
	} else {
		w.err = b.put(slot, page)
	}
}

// Free drops a page. Its number may be given to another.
func (w *Writer) Free(number Number) {
	if shelf, slot := number.place(); w.err == nil {
		w.batch(shelf).notePage(slot, extent{})
	}
}

// Commit makes the edition durable with the caller's note, and ends the writer. The edition holds at most
// deltaBytes of deltas in memory.
func (w *Writer) Commit(note []byte, deltaBytes int) (*Edition, error) {
	defer w.Abandon()
	if len(note) > MaxNoteBytes {
		return nil, fmt.Errorf("a checkpoint's note has at most %d bytes, not %d", MaxNoteBytes, len(note))
	}
	w.tidy(deltaBytes)
	w.eachBatch((*batch).finish)
	w.eachBatch(func(b *batch) error { return b.file.Sync() })
	if w.err == nil {
		w.err = w.next.save(note)
	}
	if w.err != nil {
		return nil, fmt.Errorf("cannot write the state's checkpoint: %w", w.err)
	}
	done := w.next
	w.next = nil
	done.removeOthers()
	return done, nil
}

func (w *Writer) eachBatch(do func(*batch) error) {
	for _, b := range w.batches {
		if b != nil && w.err == nil {
			w.err = do(b)
		}
	}
}

// Abandon ends the writer, and deletes the files that it began. After Commit it does nothing.
func (w *Writer) Abandon() {
	if w.next != nil {
		w.next.Close()
		w.next.folder.remove(func(serial int) bool { return serial > w.oldSerial })
		w.next = nil
	}
}

// tidy writes afresh the shelves whose files are half waste, and then enough to bring the deltas within their budget.
func (w *Writer) tidy(deltaBytes int) {
	order := make([]int, len(w.batches))
	for i, b := range w.batches {
		if order[i] = i; b != nil && b.fileBytes() > 2*b.liveBytes+slackBytes {
			w.rewrite(i)
		}
	}
	// The memory that a shelf frees stays free for about as long as it took to fill.
	worth := func(shelf int) float64 {
		s := w.next.shelves[shelf]
		return float64(len(s.deltas)) * float64(w.next.count-s.begun) / float64(s.liveBytes+1)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(worth(b), worth(a)) })
	_, held := w.next.Size()
	for _, shelf := range order {
		if held <= deltaBytes {
			break
		}
		held -= len(w.next.shelves[shelf].deltas)
		w.rewrite(shelf)
	}
}

// rewrite moves a shelf to a new file, in which every page is whole.
func (w *Writer) rewrite(shelf int) {
	if b := w.batches[shelf]; b != nil && w.err == nil {
		w.err = b.write()
	}
	if w.err != nil {
		return
	}
	old := w.next.shelves[shelf]
	fresh := w.newShelf(old.class)
	if fresh == nil {
		return
	}
	defer old.file.release()
	w.next.shelves[shelf], w.batches[shelf] = fresh, nil
	b, buffer := w.batch(shelf), new(Buffer)
	for slot := 0; slot < len(old.slots) && w.err == nil; slot++ {
		if slot%orderedAtOnce == 0 {
			old.order(slot, slot+orderedAtOnce)
		}
		if old.holds(slot) {
			var page []byte
			if page, w.err = old.read(slot, buffer); w.err == nil {
				w.err = b.put(slot, page)
			}
		}
	}
}
