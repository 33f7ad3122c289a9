//go:build !linux

package usage

import "github.com/prometheus/procfs"

func processorName(procfs.FS) string { return "" }
