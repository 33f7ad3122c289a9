//go:build !linux

package disk

// DropCache has no call to make here, so after a failed flush the host must be rebooted.
func (file) DropCache() error { return nil }
