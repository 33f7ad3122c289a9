package peer

import "sync/atomic"

// Stats is what a mesh holds now and has done since it started.
type Stats struct {
	// Links counts the links that are up, Strangers among them.
	Links, Strangers int
	// QueuedBytes wait to be sent, over all links.
	QueuedBytes int
	// MessagesSent and MessagesReceived leave out pings.
	MessagesSent, MessagesReceived uint64
	// BytesSent and BytesReceived are what links gave to TCP and took from it, after their handshakes.
	BytesSent, BytesReceived uint64
	// Dials counts attempts to connect, Handshakes the TLS handshakes completed in either
	// direction, and Linked the links that came of them.
	Dials, Handshakes, Linked uint64
}

type counters struct {
	messagesSent, messagesReceived atomic.Uint64
	bytesSent, bytesReceived       atomic.Uint64
	dials, handshakes, linked      atomic.Uint64
}

// Stats returns the mesh's gauges and counters.
func (m *Mesh) Stats() Stats {
	c := &m.counters
	stats := Stats{
		MessagesSent: c.messagesSent.Load(), MessagesReceived: c.messagesReceived.Load(),
		BytesSent: c.bytesSent.Load(), BytesReceived: c.bytesReceived.Load(),
		Dials: c.dials.Load(), Handshakes: c.handshakes.Load(), Linked: c.linked.Load(),
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	stats.Links, stats.Strangers = len(m.roster.links), len(m.roster.strangers)
	for _, l := range m.roster.links {
		stats.QueuedBytes += l.queued()
	}
	return stats
}
