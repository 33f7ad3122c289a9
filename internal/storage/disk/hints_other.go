//go:build !linux

package disk

// Reserve leaves the layout to the file system.
func (file) Reserve(int64, int64) {}
