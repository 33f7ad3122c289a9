//go:build !linux

package peer

import (
	"syscall"
	"time"
)

func readNow(fd uintptr, into []byte) (int, error) { return syscall.Read(int(fd), into) }

func writeNow(fd uintptr, from []byte) (int, error) { return syscall.Write(int(fd), from) }

func isUnacknowledged(syscall.RawConn, time.Duration) bool { return false }

func isStalled(syscall.RawConn) bool { return false }

func limitResendGap(syscall.RawConn, *time.Duration) {}
