package node

import (
	"os"
	"slices"

	"harbor/codec"
	"harbor/internal/storage/disk"
)

// readSummed takes a file that is missing or damaged for an empty one.
func readSummed[T any](path string) (empty T) {
	summed, _ := os.ReadFile(path)
	data, _ := disk.Checked(summed, 0)
	kept, err := codec.Decode[T](data)
	if err != nil {
		return empty
	}
	return kept
}

func writeSummed(path string, data []byte) error {
	file, err := disk.Replace(path, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := file.Write(slices.Concat(data, disk.Checksum(data, 0))); err != nil {
		return err
	}
	return file.Keep()
}
