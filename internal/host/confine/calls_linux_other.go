//go:build linux && !amd64

package confine

// Newer architectures have only the calls that take a descriptor.
var olderChangesOfFiles []uint32
