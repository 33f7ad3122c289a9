package disk

import "golang.org/x/sys/unix"

// Reserve may fail freely: if the disk is full, the write will say so.
func (f file) Reserve(offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// evict may fail freely too, and spares any page that is not on the device yet.
func (f file) evict(offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED)
}

// Advice may fail freely as well.
func (f file) expectScatteredReads() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

func (f file) startRead(offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_WILLNEED)
}
