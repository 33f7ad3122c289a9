package usage

import "github.com/prometheus/procfs"

// processorName is empty if the kernel does not give one.
func processorName(fs procfs.FS) string {
	if all, err := fs.CPUInfo(); err == nil && len(all) > 0 {
		return all[0].ModelName
	}
	return ""
}
