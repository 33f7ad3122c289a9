package server

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"harbor/internal/budget"
)

const (
	// replyCopies is the memory for each byte of an HTTP/2 frame that is answered by itself, such as a ping.
	replyCopies = 8
	// maxBacklogBytes is about the most that net/http holds of a connection's headers and such answers.
	maxBacklogBytes = 1 << 20
)

// A meteredListener makes each connection pay for its memory.
type meteredListener struct {
	*budget.Listener
	memory *budget.Budget
}

func (l meteredListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &connection{Conn: accepted.(*budget.Conn), memory: l.memory}
		if l.memory.Take(c.Caller, connectionBytes) {
			return c, nil
		}
		c.Refuse()
	}
}

// A connection also pays for its backlog, which is the input that no call pays for: headers before
// they are complete, and frames whose answers pile up while the client takes none.
type connection struct {
	*budget.Conn
	memory  *budget.Budget
	writing atomic.Bool

	mu      sync.Mutex
	backlog int
	closed  bool
}

type connectionKey struct{}

func withConnection(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

// callerOf returns who makes a request. Under another server than Listen's, each is its own caller.
func callerOf(r *http.Request, cancel func()) *budget.Caller {
	c, ok := r.Context().Value(connectionKey{}).(*connection)
	if !ok {
		return budget.NewCaller(r.RemoteAddr, cancel)
	}
	if !c.writing.Load() {
		c.clearBacklog()
	}
	return c.Caller
}

func (c *connection) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	var cost int
	if c.writing.Load() {
		cost = replyCopies * count
	} else if c.Idle() {
		cost = 2*count + headerBytes*bytes.Count(data[:count], []byte{'\n'})
	}
	if cost > 0 && !c.addBacklog(cost) {
		c.Cut()
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.writing.Store(true)
	defer c.clearBacklog()
	defer c.writing.Store(false)
	return c.Conn.Write(data)
}

func (c *connection) addBacklog(cost int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cost = min(cost, maxBacklogBytes-c.backlog); c.closed || !c.memory.Take(c.Caller, cost) {
		return false
	}
	c.backlog += cost
	return true
}

func (c *connection) clearBacklog() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.backlog > 0 {
		c.memory.Give(c.Caller, c.backlog)
		c.backlog = 0
	}
}

func (c *connection) Close() error {
	c.mu.Lock()
	if !c.closed {
		c.memory.Give(c.Caller, connectionBytes+c.backlog)
		c.closed, c.backlog = true, 0
	}
	c.mu.Unlock()
	return c.Conn.Close()
}
