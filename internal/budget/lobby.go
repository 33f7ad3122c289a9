package budget

import (
	"net/netip"
	"slices"
	"sync"
)

// admitAtOnce is how many connections of one host may be on their way in.
const admitAtOnce = 8

// A Lobby holds new connections until they are let in, a few of each host at a time. Thousands that
// came in together would share memory so thinly that an honest call held most, and none could finish.
//
// A host's newest and oldest go in turn. So a caller who comes after a burst need not wait behind all
// of it, and nobody waits for ever.
type Lobby struct {
	admit func(*Conn)

	mu    sync.Mutex
	lines map[netip.Addr]*line
}

type line struct {
	waiting   []*Conn
	admitting int
	// sweepAt is the length at which those that were cut off meanwhile are cleared out.
	sweepAt int
}

// NewLobby returns a lobby that calls admit for each connection. That may wait.
func NewLobby(admit func(*Conn)) *Lobby { return &Lobby{admit: admit, lines: map[netip.Addr]*line{}} }

// Enter never waits.
func (l *Lobby) Enter(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lines[c.host] == nil {
		l.lines[c.host] = new(line)
	}
	own := l.lines[c.host]
	if len(own.waiting) > own.sweepAt {
		own.waiting = slices.DeleteFunc(own.waiting, (*Conn).IsCut)
		own.sweepAt = 2 * len(own.waiting)
	}
	if own.waiting = append(own.waiting, c); own.admitting < admitAtOnce {
		own.admitting++
		go l.admitAll(c.host)
	}
}

func (l *Lobby) admitAll(host netip.Addr) {
	for newest := false; ; newest = !newest {
		c := l.next(host, newest)
		if c == nil {
			return
		}
		l.admit(c)
	}
}

// next returns nil once nobody waits, and its caller must then stop.
func (l *Lobby) next(host netip.Addr, newest bool) (c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.lines[host]
	for last := len(own.waiting) - 1; last >= 0; last-- {
		if newest {
			c, own.waiting = own.waiting[last], own.waiting[:last]
		} else {
			c, own.waiting = own.waiting[0], own.waiting[1:]
		}
		if !c.IsCut() {
			return c
		}
	}
	if own.admitting--; own.admitting == 0 {
		delete(l.lines, host)
	}
	return nil
}
