package peer

import (
	"net/netip"
	"time"

	"harbor/chain"
	"harbor/internal/budget"
)

const (
	// suspectFor is how long a source's handshakes take turns after one that was not a known peer's.
	suspectFor = 2 * time.Second
	// floodFrom is more suspects than strangers explain who come for a place.
	floodFrom = 4 * maxStrangers
)

// A meeting is a key and the side that dialled, since a validator may dial out from another address than it publishes.
type meeting struct {
	key       chain.PublicKey
	isInbound bool
}

func (r *roster) meet(l *link) {
	for _, key := range l.keys {
		if r.known[key] || r.wanted[key] {
			r.familiar[meeting{key, l.dialled == ""}] = l.source
		}
	}
}

// isSuspect reports whether a source's handshakes must take turns. A flood with enough addresses needs none twice, so
// during one all are suspects but the validators'. One that has moved is reached by this node's own dial, which never waits.
func (r *roster) isSuspect(source netip.Prefix, now time.Time) bool {
	if now.Before(r.suspects[source]) {
		return true
	}
	if len(r.suspects) < floodFrom {
		return false
	}
	for _, met := range r.familiar {
		if met == source {
			return false
		}
	}
	return true
}

// awaitHandshake lets an arrival go on to the costly part. Nobody has proved a key by then, so only its
// source's record can tell a flood from a validator.
func (m *Mesh) awaitHandshake(a *arrival, gone <-chan struct{}) bool {
	m.mu.Lock()
	suspected := m.roster.isSuspect(a.source, time.Now())
	m.mu.Unlock()
	return !suspected || m.handshakesTime.Await(budget.NewCaller(a.conn.RemoteAddr().String(), func() {}), costOfHandshake, gone)
}
