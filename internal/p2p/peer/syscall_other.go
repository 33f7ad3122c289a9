//go:build !linux

package peer

import "syscall"

func readNow(fd uintptr, into []byte) (int, error) { return syscall.Read(int(fd), into) }

func writeNow(fd uintptr, from []byte) (int, error) { return syscall.Write(int(fd), from) }

func limitRetries(syscall.RawConn) error { return nil }
