package nodes

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api"
)

// frameBytes is the size of an HTTP/2 frame, of which a body yields nothing until all has arrived. That takes a second
// at leastRate, which would pass for silence. So the bytes on the connection count ahead of the body, by up to a frame.
const frameBytes = 16 << 10

type inflowKey struct{}

// counting returns a context whose requests add their answers' bytes.
func (f *inflow) counting(ctx context.Context) context.Context {
	return context.WithValue(ctx, inflowKey{}, f)
}

// NewHTTPClient returns the client for a Config, which can tell a long answer from silence.
func NewHTTPClient() *http.Client {
	client := api.NewHTTPClient()
	transport := client.Transport.(*http.Transport)
	transport.DialContext = withCounting(transport.DialContext)
	client.Transport = countingTransport{transport}
	return client
}

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

func withCounting(dial dialer) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &countingConn{Conn: conn}, nil
	}
}

type countingConn struct {
	net.Conn
	// bodies has each *countingBody that is open on the connection.
	bodies sync.Map
	calls  atomic.Int64
}

func (c *countingConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	for body := range c.bodies.Range {
		body.(*countingBody).count(n, 0)
	}
	return n, err
}

type countingTransport struct{ *http.Transport }

func (t countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body := &countingBody{ctx: request.Context(), conn: new(countingConn)}
	body.flow, _ = body.ctx.Value(inflowKey{}).(*inflow)
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secure, is := got.Conn.(*tls.Conn); is {
			got.Conn = secure.NetConn()
		}
		if conn, is := got.Conn.(*countingConn); is {
			body.conn.calls.Add(-1)
			body.conn = conn
			conn.calls.Add(1)
		}
	}}
	response, err := t.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(body.ctx, trace)))
	if err != nil {
		body.conn.calls.Add(-1)
		return nil, err
	}
	if body.ReadCloser, response.Body, body.began = response.Body, body, time.Now(); body.flow != nil {
		body.conn.bodies.Store(body, nil)
	}
	return response, nil
}

type countingBody struct {
	io.ReadCloser
	ctx context.Context
	// flow is nil for a call that counts nothing.
	flow   *inflow
	conn   *countingConn
	began  time.Time
	closed atomic.Bool

	mu            sync.Mutex
	read, counted int
}

func (b *countingBody) count(arrived, read int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.read += read
	if more := min(max(b.counted+arrived, b.read), b.read+frameBytes) - b.counted; more > 0 {
		b.counted += more
		b.flow.count(more)
	}
}

func (b *countingBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if b.flow != nil {
		b.count(0, n)
	}
	return n, err
}

// Close ends the connection too, if a slow page was given up and no other call uses it. What the node has already
// written, which may be megabytes, would otherwise still cross the link and starve the next call.
func (b *countingBody) Close() error {
	if b.closed.Swap(true) {
		return nil
	}
	b.conn.bodies.Delete(b)
	isAbandoned := b.flow != nil && b.ctx.Err() != nil && time.Since(b.began) > HedgeAfter
	if b.conn.calls.Add(-1) == 0 && isAbandoned {
		_ = b.conn.Close()
	}
	return b.ReadCloser.Close()
}
