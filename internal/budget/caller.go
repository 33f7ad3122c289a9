package budget

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// A Caller is one connection from outside. It holds parts of budgets, and can be cut off to free them.
type Caller struct {
	host netip.Addr
	// socket is nil unless a Listener let it in.
	socket net.Conn
	cut    func()
	// gone is closed by cut.
	gone chan struct{}
	// waitingSince is when the process began to wait for the caller, or nil if it does not.
	waitingSince atomic.Pointer[time.Time]

	// busy repeats calls > 0, for a budget that looks at every caller.
	busy atomic.Bool

	mu           sync.Mutex
	calls, waits int
	// credit is processor time that it has earned.
	credit time.Duration
}

// NewCaller describes the connection from an address. cut must end all that it has under way.
func NewCaller(address string, cut func()) *Caller {
	c := &Caller{host: hostOf(address), gone: make(chan struct{})}
	c.cut = sync.OnceFunc(func() {
		close(c.gone)
		cut()
	})
	c.count(0, 0)
	return c
}

// hostOf counts a whole IPv6 network as one host, since one machine can have all of it.
func hostOf(address string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address)
	host := parsed.Addr().Unmap()
	if host.Is6() && !host.IsLoopback() {
		return netip.PrefixFrom(host, 64).Masked().Addr()
	}
	return host
}

// Serve notes that a call runs, until done. A caller without one is idle.
func (c *Caller) Serve() (done func()) {
	c.count(1, 0)
	return func() { c.count(-1, 0) }
}

// Await notes that a call waits for the caller to send or take the rest of a message, until done.
func (c *Caller) Await() (done func()) {
	c.count(0, 1)
	return func() { c.count(0, -1) }
}

// ExcuseWait forgets how long the caller has seemed to keep the process waiting.
func (c *Caller) ExcuseWait() { c.Await()() }

// Idle reports whether no call runs.
func (c *Caller) Idle() bool { return !c.busy.Load() }

// Cut ends the connection. The caller gets nothing more from any budget.
func (c *Caller) Cut() { c.cut() }

func (c *Caller) isCut() bool { return isClosed(c.gone) }

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (c *Caller) count(calls, waits int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls, c.waits = c.calls+calls, c.waits+waits
	c.busy.Store(c.calls > 0)
	switch {
	case c.calls > 0 && c.waits == 0:
		c.waitingSince.Store(nil)
	// Only a message that is complete starts the clock again.
	case waits < 0 || c.waitingSince.Load() == nil:
		c.waitingSince.Store(new(time.Now()))
	}
}

// Waited returns for how long the caller has been idle, or has completed no message that is under way.
func (c *Caller) Waited(now time.Time) time.Duration {
	if since := c.waitingSince.Load(); since != nil {
		return now.Sub(*since)
	}
	return 0
}
