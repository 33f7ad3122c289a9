package peer

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"harbor/internal/sockopt"
)

// These calls never sleep, since the socket does not block. They are made without telling the Go
// scheduler, which would wake its monitor thread for each burst of them, and start more threads
// whenever one runs long.

func readNow(fd uintptr, into []byte) (int, error) { return transfer(syscall.SYS_READ, fd, into) }

func writeNow(fd uintptr, from []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, from) }

func transfer(call, fd uintptr, data []byte) (int, error) {
	for {
		count, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(count), nil
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// unacknowledgedFor is how long sent bytes may go unacknowledged before the link ends. TCP doubles its
// wait at every try, so after a longer cut a new connection gets through seconds before the old one would.
const unacknowledgedFor = 5 * time.Second

func limitRetries(raw syscall.RawConn) error {
	return sockopt.Set(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedFor.Milliseconds()))
}
