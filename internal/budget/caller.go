package budget

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A Caller is one connection from outside. It holds parts of budgets, and can be cut off to free them.
type Caller struct {
	host netip.Addr
	// socket is nil unless a Listener let it in.
	socket net.Conn
	// gone is closed once it has been cut off, and ended once hangUp has ended its connection.
	gone, ended   chan struct{}
	leave, hangUp func()
	// lingering, unless nil, bounds the callers that have been cut off and whose connections have not ended.
	lingering *semaphore.Weighted
	// waitingSince is when the process began to wait for the caller, or nil if it does not.
	waitingSince atomic.Pointer[time.Time]

	// busy repeats calls > 0, for a budget that looks at every caller.
	busy atomic.Bool

	mu                 sync.Mutex
	calls, waits, owed int
	// answeredAt is when it was last given what it was owed.
	answeredAt time.Time
	// lastWords ends the connection of a caller that was cut off while it was owed answers.
	lastWords *time.Timer
	// credit is processor time that it has earned.
	credit time.Duration
}

// NewCaller describes the connection from an address. cut must end all that it has under way.
func NewCaller(address string, cut func()) *Caller {
	c := &Caller{host: hostOf(address), gone: make(chan struct{}), ended: make(chan struct{}), leave: func() {}}
	c.hangUp = sync.OnceFunc(func() {
		cut()
		close(c.ended)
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

// A caller that is cut off has lastWordsFor to take the answers that it is owed. The connection stays for lastPacketsFor
// after the last of them, whose end the server has yet to write.
const lastWordsFor, lastPacketsFor = time.Second, 250 * time.Millisecond

// Owe notes that the process is about to do something for the caller that it must be told of, until done.
// It fails if the caller has been cut off.
func (c *Caller) Owe() (done func(), ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.IsCut() {
		return nil, false
	}
	c.owed++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.owed--
		c.answeredAt = time.Now()
		if c.owed == 0 && c.lastWords != nil && c.lastWords.Stop() {
			c.lastWords.Reset(lastPacketsFor)
		}
	}, true
}

// IsOwed reports whether a call has yet to be told what became of its request.
func (c *Caller) IsOwed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.owed > 0
}

// Cut makes the caller leave. It gets nothing more from any budget, and its connection ends as soon as it is owed nothing.
func (c *Caller) Cut() {
	c.mu.Lock()
	if c.IsCut() {
		c.mu.Unlock()
		return
	}
	close(c.gone)
	linger := lastPacketsFor - time.Since(c.answeredAt)
	if c.owed > 0 {
		linger = lastWordsFor
	}
	lingers := linger > 0 && (c.lingering == nil || c.lingering.TryAcquire(1))
	if lingers {
		c.lastWords = time.AfterFunc(linger, c.endLingering)
	}
	c.mu.Unlock()
	if !lingers {
		c.hangUp()
	}
	c.leave()
}

func (c *Caller) endLingering() {
	c.hangUp()
	if c.lingering != nil {
		c.lingering.Release(1)
	}
}

// IsCut reports whether the caller has been cut off.
func (c *Caller) IsCut() bool { return isClosed(c.gone) }

// Gone is closed once the caller has been cut off. Calls that it is owed should then answer with what they have.
func (c *Caller) Gone() <-chan struct{} { return c.gone }

// Ended is closed once its connection has ended.
func (c *Caller) Ended() <-chan struct{} { return c.ended }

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
