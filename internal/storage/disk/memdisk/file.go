package memdisk

import (
	"io"
	"io/fs"
	"syscall"
)

// A file is a disk.File on a Disk.
type file struct {
	disk    *Disk
	content *content
	boot    int
	closed  bool
}

// use runs do under the disk's lock, if the file still works.
func (f *file) use(do func() error) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	switch {
	case f.closed:
		return fs.ErrClosed
	case f.boot != f.disk.boot:
		return ErrFailed
	}
	return do()
}

// change is use for what FailAfter counts.
func (f *file) change(do func() error) error {
	return f.use(func() error {
		if err := f.disk.spendChange(); err != nil {
			return err
		}
		return do()
	})
}

func (f *file) ReadAt(into []byte, offset int64) (read int, err error) {
	err = f.use(func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		if f.content.isWorn(offset, offset+int64(len(into))) {
			return syscall.EIO
		}
		if read = len(f.content.data.readAt(into, offset)); read < len(into) {
			return io.EOF
		}
		return nil
	})
	return read, err
}

func (f *file) WriteAt(data []byte, offset int64) (written int, err error) {
	err = f.change(func() error {
		if err := f.content.overwrite(offset, offset+int64(len(data))); err != nil {
			return err
		}
		fitting, err := f.disk.fit(f.content, data, offset)
		if written = len(fitting); written > 0 {
			f.content.change(offset, fitting)
			f.touch()
		}
		return err
	})
	return written, err
}

func (f *file) Size() (size int64, err error) {
	err = f.use(func() error {
		size = f.content.data.size
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.change(func() error {
		if err := f.content.overwrite(size, never); err != nil {
			return err
		}
		f.content.change(size, nil)
		f.touch()
		return nil
	})
}

func (*file) Reserve(int64, int64) {}

func (f *file) Sync() error {
	return f.change(func() error {
		if rng := f.disk.flushFailure; rng != nil && len(f.content.unflushed) > 0 {
			f.disk.flushFailure = nil
			f.content.failFlush(rng)
			return syscall.EIO
		}
		f.content.flush()
		f.disk.flushes++
		return nil
	})
}

func (f *file) Close() error {
	return f.use(func() error {
		f.closed = true
		return nil
	})
}
