package budget

import (
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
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
	// known has the places of those who have proved who they are, and places those of all others.
	places, known *Budget
	// lingering has half as many places again, for those who have been cut off and are owed answers.
	lingering *semaphore.Weighted
	// While all places are taken, connections come in a gap apart, and the next no sooner than due.
	gap time.Duration
	due time.Time
}

const (
	// fastestTurnover is the least time in which a full listener replaces all of its connections. A newcomer
	// is idle until its first request has been read, and a burst of others would push it out before that.
	fastestTurnover = 250 * time.Millisecond
	// widestGap bounds the wait in the system's queue where the places are few.
	widestGap = time.Millisecond
)

// Limit bounds a listener to its FileShare of most.
func Limit(listener net.Listener, most int) *Listener {
	places := New(FileShare(most))
	places.sparesUnread = true
	return &Listener{
		Listener: listener, places: places, known: New(places.limit), lingering: semaphore.NewWeighted(int64(places.limit / 2)),
		gap: min(fastestTurnover/time.Duration(max(places.limit, 1)), widestGap),
	}
}

const tooManyConnections = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\ntoo many connections; try again, or ask another node\n"

// Accept returns a *Conn. It is for one goroutine at a time.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		l.pace()
		c := &Conn{Conn: socket, listener: l}
		// A socket that fails to close is gone all the same.
		c.Caller = NewCaller(socket.RemoteAddr().String(), func() { _ = socket.Close() })
		// A place stands for a file, so it is free once the socket is closed or lingers. Waiting for the connection's
		// goroutine to notice would hold up every newcomer.
		c.leave = func() {
			l.places.Give(c.Caller, 1)
			l.known.Give(c.Caller, 1)
		}
		c.socket, c.lingering = socket, l.lingering
		if l.places.Take(c.Caller, 1) {
			return c, nil
		}
		c.Refuse()
	}
}

func (l *Listener) pace() {
	if l.places.Free() > 0 {
		return
	}
	// A sleep overruns a short gap, and the next connections may make up for that.
	if earliest := time.Now().Add(-2 * widestGap); l.due.Before(earliest) {
		l.due = earliest
	}
	l.due = l.due.Add(l.gap)
	time.Sleep(time.Until(l.due))
}

// A Conn is a connection that a Listener has let in.
type Conn struct {
	net.Conn
	*Caller
	listener *Listener
	admit    sync.Once
}

// Admit is for a caller who has proved to be welcome. From then on only others of that kind can take its place.
// They have as many places again, and where none can be had the caller keeps the one that it has.
func (c *Conn) Admit() {
	c.admit.Do(func() {
		if c.listener.known.Take(c.Caller, 1) {
			c.listener.places.Give(c.Caller, 1)
		}
		if c.IsCut() { // That may have come just before it took the place.
			c.listener.known.Give(c.Caller, 1)
		}
	})
}

// Refuse turns a new connection away. Its buffer is empty, so this cannot block, and a failure changes nothing.
func (c *Conn) Refuse() {
	_, _ = io.WriteString(c.Conn, tooManyConnections)
	_ = c.Close()
}

// Close frees the connection's place, and ends its waits for any budget.
func (c *Conn) Close() error {
	c.Cut()
	c.hangUp()
	return nil
}
