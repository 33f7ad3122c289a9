// Package sockopt sets options on sockets, and looks into them.
package sockopt

import (
	"errors"
	"net"
	"syscall"
)

// SharePort is a net.Dialer's Control. It lets a node listen on a port that the kernel has meanwhile
// given to this outbound connection. Where many nodes share a machine, every port that it hands out is soon in use.
func SharePort(_, _ string, raw syscall.RawConn) error {
	return Set(raw, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
}

// Set sets an option that is a number.
func Set(raw syscall.RawConn, level, option, value int) error {
	var refusal error
	err := raw.Control(func(fd uintptr) { refusal = syscall.SetsockoptInt(int(fd), level, option, value) })
	return errors.Join(err, refusal)
}

// HasInput reports whether bytes have arrived that nobody has read. It takes none, and never waits.
func HasInput(connection net.Conn) (found bool) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		count, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		found = err == nil && count > 0
	}) == nil && found
}
