//go:build !linux

package fault

import "errors"

func limitFiles(int, uint64) error {
	return errors.New("only Linux can lower the limit on open files of a running process")
}
