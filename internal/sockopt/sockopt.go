// Package sockopt sets options on sockets.
package sockopt

import (
	"errors"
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
