package server

import (
	"bufio"
	"net"

	"harbor/internal/budget"
)

// A meteredListener makes each connection pay for its memory and time. A connection waits for both
// in a lobby, and has no buffers until then. If the loop that accepts did the waiting, one host could
// fill the system's queue, in which nobody is told apart.
type meteredListener struct {
	*budget.Listener
	memory   *budget.Budget
	throttle *budget.Throttle
	paid     chan *connection
	failures chan error
	closed   chan struct{}
}

func newMeteredListener(inner *budget.Listener, g *gate) *meteredListener {
	l := &meteredListener{inner, g.memory, g.throttle, make(chan *connection), make(chan error), make(chan struct{})}
	go l.acceptAll()
	return l
}

func (l *meteredListener) acceptAll() {
	lobby := budget.NewLobby(l.admit)
	for {
		accepted, err := l.Listener.Accept()
		if err == nil {
			lobby.Enter(accepted.(*budget.Conn))
			continue
		}
		// net/http pauses after a failure that may pass, and closes the listener after any other.
		select {
		case l.failures <- err:
		case <-l.closed:
			return
		}
	}
}

func (l *meteredListener) admit(accepted *budget.Conn) {
	c := &connection{Conn: accepted, output: output{socket: accepted}, memory: l.memory, throttle: l.throttle}
	hasTurn := l.throttle.Await(c.Caller, connectionTime, l.closed)
	// Until now it was the node that kept the caller waiting.
	c.ExcuseWait()
	if !hasTurn || !c.charge(&c.own, connectionBytes) {
		c.Refuse()
		return
	}
	c.ExcuseWait()
	c.input = bufio.NewReader(accepted)
	c.closeIfIdle()
	select {
	case l.paid <- c:
	case <-l.closed:
		_ = c.Close() // It never fails.
	}
}

func (l *meteredListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.paid:
		return c, nil
	case err := <-l.failures:
		return nil, err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close is called once, by net/http.
func (l *meteredListener) Close() error {
	close(l.closed)
	return l.Listener.Close()
}
