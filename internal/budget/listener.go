package budget

import (
	"io"
	"net"
	"syscall"
)

// FileShare returns how many connections one listener may hold: most, or a quarter of the files that
// the process may open if that is less. A node has two listeners, so half of its files stay its own.
func FileShare(most int) int {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return most
	}
	return int(min(uint64(most), files.Cur/4))
}

// A Listener holds a bounded number of HTTP connections. One more takes the place of a greedier or
// an idle one, or is told so at once: a client that is refused can go elsewhere, and one that waits cannot.
type Listener struct {
	net.Listener
	places *Budget
}

// Limit bounds a listener to its FileShare of most.
func Limit(listener net.Listener, most int) *Listener {
	return &Listener{listener, New(FileShare(most))}
}

const tooManyConnections = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\ntoo many connections; try again, or ask another node\n"

// Accept returns a *Conn.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// A socket that fails to close is gone all the same.
		c := &Conn{Conn: socket, Caller: NewCaller(socket.RemoteAddr().String(), func() { _ = socket.Close() }), places: l.places}
		if l.places.Take(c.Caller, 1) {
			return c, nil
		}
		c.Refuse()
	}
}

// A Conn is a connection that a Listener has let in.
type Conn struct {
	net.Conn
	*Caller
	places *Budget
}

// Refuse turns a new connection away. Its buffer is empty, so this cannot block, and a failure changes nothing.
func (c *Conn) Refuse() {
	_, _ = io.WriteString(c.Conn, tooManyConnections)
	_ = c.Close()
}

// Close frees the connection's place, and ends its waits for any budget.
func (c *Conn) Close() error {
	c.Cut()
	c.places.Give(c.Caller, 1)
	return nil
}
