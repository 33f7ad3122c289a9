//go:build !linux

package vm

import "os"

func useHugePages() {}

func newImageFile() (*os.File, error) {
	file, err := os.CreateTemp("", "harbor-module-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
