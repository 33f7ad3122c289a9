package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// CheckOutput refuses a path that a user gave for a command's output, if writing there would destroy
// anything but an earlier output. It goes by what may be replaced, since nobody can list all that is
// precious. isEarlier recognizes such a file, and what names it, as in "a validator's record".
func CheckOutput(path, what string, isEarlier func(file *io.SectionReader) bool) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is a folder, a device or a pipe; give the path of a file", path)
	case info.Size() == 0:
		return nil
	}
	earlier, err := Read(path, func(file io.ReaderAt, size int64) (bool, error) {
		return isEarlier(io.NewSectionReader(file, 0, size)), nil
	})
	if err == nil && !earlier {
		err = fmt.Errorf("%s exists and is not %s, so it was left as it is; move it, or give another path", path, what)
	}
	return err
}

// CreateOutput is os.Create after CheckOutput. It also takes a pipe or /dev/null, which hold nothing.
func CreateOutput(path, what string, isEarlier func(file *io.SectionReader) bool) (*os.File, error) {
	if info, err := os.Stat(path); err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeCharDevice) == 0 {
		if err := CheckOutput(path, what, isEarlier); err != nil {
			return nil, err
		}
	}
	return os.Create(path)
}
