package child

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// longestValue has room for the longest that a node sends, which is a profile or a trace.
const longestValue = 32 << 20

var errTooLong = fmt.Errorf("it sent a message of over %d MiB", longestValue>>20)

// A Link is one end of the socket between a parent and its child.
type Link struct {
	conn    *net.UnixConn
	decoder *json.Decoder
	// unread is what the decoder may still take for the present value.
	unread  *io.LimitedReader
	sending sync.Mutex
}

func newLink(conn *net.UnixConn) *Link {
	unread := &io.LimitedReader{R: conn}
	return &Link{conn: conn, decoder: json.NewDecoder(unread), unread: unread}
}

// Parent returns the child's end of the link.
func Parent() (*Link, error) {
	conn, err := socketOn(os.Stdin)
	if err != nil {
		return nil, errors.New("this form of the command is only for another harbor process to start")
	}
	return newLink(conn), nil
}

// Service returns, once, the child's end of the socket of Command.Serve. The child's own children do not inherit it.
func Service() (net.Conn, error) {
	const firstExtraFile = 3
	inherited := os.NewFile(firstExtraFile, "service")
	conn, err := socketOn(inherited)
	if err != nil {
		return nil, fmt.Errorf("file descriptor %d must be passed on by any script that starts this program: %w", firstExtraFile, err)
	}
	return conn, inherited.Close()
}

func socketOn(file *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	local, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("not a local socket"), conn.Close())
	}
	return local, nil
}

// socketPair returns the parent's end, and the file to give the child.
func socketPair() (*net.UnixConn, *os.File, error) {
	// No other child may inherit either end, or the link would stay open after its owner died.
	syscall.ForkLock.RLock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(ends[0])
		syscall.CloseOnExec(ends[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	near, far := os.NewFile(uintptr(ends[0]), "link"), os.NewFile(uintptr(ends[1]), "link")
	conn, err := socketOn(near)
	if err = errors.Join(err, near.Close()); err != nil {
		return nil, nil, errors.Join(err, far.Close())
	}
	return conn, far, nil
}

// Send writes a value. It blocks while the other process is paused and the socket is full.
func (l *Link) Send(value any) error {
	l.sending.Lock()
	defer l.sending.Unlock()
	return json.NewEncoder(l.conn).Encode(value)
}

// Receive reads the next value. In a child, an error means that it is time to stop.
func (l *Link) Receive(value any) error {
	l.unread.N = longestValue
	err := l.decoder.Decode(value)
	if err != nil && l.unread.N == 0 {
		return errTooLong
	}
	return err
}
