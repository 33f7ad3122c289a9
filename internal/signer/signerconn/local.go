package signerconn

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"

	"harbor/internal/sockopt"
)

// A localSocket joins a node and its supervisor. Through package net, each vote would wake both processes' monitor threads.
type localSocket struct{ raw syscall.RawConn }

// directly returns any other kind of connection as it is.
func directly(conn io.ReadWriter) io.ReadWriter {
	if local, isLocal := conn.(*net.UnixConn); isLocal {
		if raw, err := local.SyscallConn(); err == nil {
			return localSocket{raw}
		}
	}
	return conn
}

func (s localSocket) Read(into []byte) (count int, err error) {
	closed := s.raw.Read(func(fd uintptr) (done bool) {
		count, err = sockopt.ReadNow(fd, into)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if count > 0 {
		return count, nil
	}
	return 0, cmp.Or(closed, err, io.EOF)
}

func (s localSocket) Write(from []byte) (written int, err error) {
	closed := s.raw.Write(func(fd uintptr) (done bool) {
		for err = nil; written < len(from) && err == nil; {
			var count int
			count, err = sockopt.WriteNow(fd, from[written:])
			written += max(count, 0)
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	return written, cmp.Or(closed, err)
}
