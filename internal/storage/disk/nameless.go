package disk

import (
	"errors"
	"os"
)

// Nameless returns a temporary file that goes when it is closed, even by a crash. It lies in a folder, or with
// the empty string in the system's.
func Nameless(folder string) (*os.File, error) {
	file, err := os.CreateTemp(folder, "harbor-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
