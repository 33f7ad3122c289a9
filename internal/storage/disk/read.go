package disk

import (
	"errors"
	"io"
	"os"
)

// Read opens the file at path, and returns what parse makes of it. The file is closed by then.
func Read[T any](path string, parse func(file io.ReaderAt, size int64) (T, error)) (value T, err error) {
	opened, err := os.Open(path)
	if err != nil {
		return value, err
	}
	size, err := file{opened}.Size()
	if err == nil {
		value, err = parse(opened, size)
	}
	return value, errors.Join(err, opened.Close())
}
