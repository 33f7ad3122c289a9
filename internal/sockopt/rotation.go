package sockopt

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// greetingWithin is how long an address may stay silent at first. Each time that all have, they get as long again.
const greetingWithin = 2 * time.Second

// ErrTryNext ends a connection whose address stayed silent, while its name has another that has not been tried.
var ErrTryNext = errors.New("one of the name's hosts does not answer")

// A Rotation dials servers that answer a new connection at once, as those of HTTP/2 and TLS do. If a name has several
// addresses, it ends a connection on which nothing comes, and starts the next dial at another.
type Rotation struct {
	dial func(ctx context.Context, network, address string, silent int) (_ net.Conn, addresses int, _ error)
	// silent has the count for DialInTurn, by address.
	silent sync.Map
}

// NewRotation takes the dialer as Dial does.
func NewRotation(dialer *net.Dialer) *Rotation {
	return &Rotation{dial: func(ctx context.Context, network, address string, silent int) (net.Conn, int, error) {
		return DialInTurn(ctx, dialer, network, address, silent)
	}}
}

// Dial is safe for concurrent use.
func (r *Rotation) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	kept, _ := r.silent.Load(address)
	silent, _ := kept.(int)
	conn, addresses, err := r.dial(ctx, network, address, silent)
	if err != nil || addresses < 2 {
		return conn, err
	}
	awaited := &awaitedConn{Conn: conn}
	giveUp := time.AfterFunc(greetingWithin*time.Duration(1+silent/addresses), func() {
		r.silent.Store(address, silent+1)
		awaited.hasNext.Store(silent+1 < addresses)
		_ = conn.Close() // Its reader tells of that.
	})
	awaited.heard = sync.OnceFunc(func() {
		if giveUp.Stop() {
			r.silent.Store(address, silent%addresses)
		}
	})
	return awaited, nil
}

type awaitedConn struct {
	net.Conn
	heard   func()
	hasNext atomic.Bool
}

func (c *awaitedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n > 0 {
		c.heard()
	} else if c.hasNext.Load() {
		return 0, ErrTryNext
	}
	return n, err
}
