//go:build !linux

package sockopt

import "syscall"

// ReadNow reads a socket that does not block.
func ReadNow(fd uintptr, into []byte) (int, error) { return syscall.Read(int(fd), into) }

// WriteNow writes to a socket that does not block.
func WriteNow(fd uintptr, from []byte) (int, error) { return syscall.Write(int(fd), from) }
