package sockopt

import (
	"syscall"
	"unsafe"
)

// ReadNow reads a socket that does not block. It does not tell the Go scheduler, which would wake its monitor
// thread for each burst of such calls, and start more threads whenever one runs long.
func ReadNow(fd uintptr, into []byte) (int, error) { return transfer(syscall.SYS_READ, fd, into) }

// WriteNow is to writing what ReadNow is to reading.
func WriteNow(fd uintptr, from []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, from) }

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
