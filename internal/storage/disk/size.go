package disk

import "os"

// FolderBytes returns the size of a folder's files. It leaves out one that is removed while it is counted.
func FolderBytes(folder string) (total int64) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}
