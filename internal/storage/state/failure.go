package state

import "sync/atomic"

// A ReadError says that a part of the state could not be read from the disk, or was damaged.
//
// Get and Seek have no way to return it, and must not say that the key is absent. So they panic with it.
// Since an application may recover from any panic, the Draft or Version also remembers it, and panics
// again at every later use: it gives no root, no commit and no proof. Even Discard and Release panic,
// after their work, unless the owner has learned of the failure from Err or Catch.
type ReadError struct{ cause error }

func (e *ReadError) Error() string { return "cannot read the state: " + e.cause.Error() }
func (e *ReadError) Unwrap() error { return e.cause }

// NodeFault marks the error as the node's own, and no failure of a transaction.
func (*ReadError) NodeFault() {}

// A fuse remembers the first failed read of a Draft or a Version.
type fuse struct {
	failure atomic.Pointer[ReadError]
	isKnown atomic.Bool
}

// must blows the fuse if a read has failed.
func (f *fuse) must(err error) {
	if err != nil {
		f.failure.CompareAndSwap(nil, &ReadError{err})
		f.Check()
	}
}

// Check panics if any read has failed.
func (f *fuse) Check() {
	if failure := f.failure.Load(); failure != nil {
		panic(failure)
	}
}

// Err returns a ReadError if any read has failed. Nothing that was made of the reads may then be used.
func (f *fuse) Err() error {
	if failure := f.failure.Load(); failure != nil {
		f.isKnown.Store(true)
		return failure
	}
	return nil
}

// Catch runs some reads. If one fails, it returns the ReadError in place of their own result or panic.
func (f *fuse) Catch(read func() error) (err error) {
	defer func() {
		if failure := f.Err(); failure != nil {
			_, err = recover(), failure
		}
	}()
	return read()
}

// checkKnown is the last chance to stop an owner that has taken a failed read for an answer.
func (f *fuse) checkKnown() {
	if f.failure.Load() != nil && !f.isKnown.Swap(true) {
		f.Check()
	}
}

// Caught runs work that may read any state, and returns the ReadError with which it panicked, if any.
func Caught(work func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *ReadError:
			err = cause
		default:
			panic(cause)
		}
	}()
	work()
	return nil
}

// Use runs some reads and then releases the version. If one fails, it returns the ReadError. Whoever reads a
// node's state outside its engine goes through this or Catch, since a panic would end the process.
func (v *Version) Use(read func()) error {
	defer v.Release()
	return v.Catch(func() error {
		read()
		return nil
	})
}
