package child

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
)

// A Link is one end of the socket between a parent and its child.
type Link struct {
	conn    *net.UnixConn
	decoder *json.Decoder
	sending sync.Mutex
}

// Parent returns the child's end of the link.
func Parent() (*Link, error) {
	link, err := linkOn(os.Stdin)
	if err != nil {
		return nil, errors.New("this form of the command is only for another harbor process to start")
	}
	return link, nil
}

func linkOn(file *os.File) (*Link, error) {
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	local, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("not a local socket"), conn.Close())
	}
	return &Link{conn: local, decoder: json.NewDecoder(local)}, nil
}

// newLink returns the parent's end, and the file to give the child.
func newLink() (*Link, *os.File, error) {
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
	link, err := linkOn(near)
	if err = errors.Join(err, near.Close()); err != nil {
		return nil, nil, errors.Join(err, far.Close())
	}
	return link, far, nil
}

// Send writes a value. It blocks while the other process is paused and the socket is full.
func (l *Link) Send(value any) error {
	l.sending.Lock()
	defer l.sending.Unlock()
	return json.NewEncoder(l.conn).Encode(value)
}

// Receive reads the next value. In a child, an error means that it is time to stop.
func (l *Link) Receive(value any) error { return l.decoder.Decode(value) }
