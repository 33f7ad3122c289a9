package disk

import (
	"os"
	"strings"
)

// FolderBytes returns the size of a folder's files. It leaves out one that is removed while it is counted.
func FolderBytes(folder string) int64 { return BytesNamed(folder, "") }

// BytesNamed is FolderBytes for the files whose names have a prefix.
func BytesNamed(folder, prefix string) (total int64) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasPrefix(entry.Name(), prefix) {
			total += info.Size()
		}
	}
	return total
}
