package server

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"harbor/internal/budget"
)

const (
	idleAfter = 2 * time.Minute
	// replyCopies is the memory for each byte of an HTTP/2 frame that is answered by itself, such as a ping.
	replyCopies = 8
	// maxTabBytes is about the most that net/http holds of a connection's headers, replies or input.
	maxTabBytes = windowCopies * windowBytes
)

// A connection also pays for the input that net/http holds, and that no call has seen.
type connection struct {
	*budget.Conn
	// input saves system calls: HTTP/2 reads each frame's header and its payload apart.
	input    *bufio.Reader
	output   output
	memory   *budget.Budget
	throttle *budget.Throttle
	// unpaid is the processor time of its last reads. Only the goroutine that reads uses it.
	unpaid  time.Duration
	writing atomic.Bool
	// tickets each let a call of Submit take a seat as it begins.
	tickets atomic.Int32
	// streams counts the open streams of requests, and behind those that may have more to read.
	streams, behind atomic.Int32

	mu sync.Mutex
	// These tabs are for the connection itself; for headers before they are complete, and frames whose
	// replies pile up while the client takes none; and for what streams have not read yet.
	own, backlog, unread int
	closed               bool
	idleCheck            *time.Timer
}

type connectionKey struct{}

func withConnection(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

// connectionOf returns nil under another server than Listen's.
func connectionOf(ctx context.Context) *connection {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	return c
}

// callerOf returns the connection that makes a request, whose headers are complete.
func callerOf(r *http.Request) (_ *budget.Caller, isKnown bool) {
	c := connectionOf(r.Context())
	if c == nil {
		return nil, false
	}
	if !c.writing.Load() {
		c.clear(&c.backlog)
	}
	return c.Caller, true
}

// closeIfIdle stands in for net/http's IdleTimeout. HTTP/2 starts that timer again while it closes a
// connection that has calls, and so keeps all of its buffers for the whole period.
func (c *connection) closeIfIdle() {
	left := idleAfter
	if c.Idle() {
		left -= c.Waited(time.Now())
	}
	if left <= 0 {
		c.Cut()
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.idleCheck = time.AfterFunc(left, c.closeIfIdle)
	}
}

func (c *connection) Read(data []byte) (int, error) {
	count, err := c.input.Read(data)
	tab, cost := &c.backlog, 0
	switch {
	case c.writing.Load():
		cost = replyCopies * count
	case c.Idle():
		cost = windowCopies*count + headerBytes*bytes.Count(data[:count], []byte{'\n'})
	case c.streams.Load() > 0:
		tab, cost = &c.unread, windowCopies*count
	}
	// Also at no cost, this waits whenever calls wait for memory, since they read nothing meanwhile.
	if !c.charge(tab, cost) || count > 0 && !c.payForRead(count) {
		c.Cut()
		// After an error net/http would write no more, and the caller may be owed answers.
		<-c.Ended()
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.writing.Store(true)
	defer c.clear(&c.backlog)
	defer c.writing.Store(false)
	return c.output.Write(data)
}

// charge is for one goroutine at a time.
func (c *connection) charge(tab *int, cost int) bool {
	c.mu.Lock()
	cost = min(cost, maxTabBytes-*tab)
	c.mu.Unlock()
	if !c.memory.Take(c.Caller, cost) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		c.memory.Give(c.Caller, cost)
		return false
	}
	*tab += cost
	return true
}

func (c *connection) clear(tab *int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if *tab > 0 {
		c.memory.Give(c.Caller, *tab)
		*tab = 0
	}
}

func (c *connection) Close() error {
	c.mu.Lock()
	c.closed = true
	if c.idleCheck != nil {
		c.idleCheck.Stop()
	}
	c.mu.Unlock()
	for _, tab := range []*int{&c.own, &c.backlog, &c.unread} {
		c.clear(tab)
	}
	return c.Conn.Close()
}

// A trackedBody tells its connection when a stream has read all that has arrived.
type trackedBody struct {
	io.Reader
	connection *connection
	behind     bool
}

// track counts a body among the connection's streams, until done.
func (c *connection) track(body io.Reader) (_ io.Reader, done func()) {
	if c == nil {
		return body, func() {}
	}
	tracked := &trackedBody{Reader: body, connection: c}
	c.streams.Add(1)
	return tracked, func() {
		c.streams.Add(-1)
		tracked.note(false)
	}
}

func (b *trackedBody) Read(data []byte) (int, error) {
	count, err := b.Reader.Read(data)
	b.note(count == len(data))
	return count, err
}

func (b *trackedBody) note(behind bool) {
	c := b.connection
	if behind && !b.behind {
		c.behind.Add(1)
	} else if !behind && b.behind {
		c.behind.Add(-1)
	}
	if b.behind = behind; c.behind.Load() == 0 {
		c.clear(&c.unread)
	}
}
