package client

import (
	"net/http"
	"time"
)

// SetClock replaces the clock by which a ledger is judged to run. Call it before any other method.
func (c *Client) SetClock(now func() time.Time) { c.now = now }

// HearProviderOut lengthens the moment in which a successor must be proven, which a busy machine may miss.
func (c *Client) HearProviderOut() { c.successorWithin = time.Minute }

// Prefer makes the next call start at a node, in place of a random one.
func (l *Ledger) Prefer(index int) { l.preferred.Store(int64(index)) }

// HoldUp stops the sender, as a busy machine would, for as long as meanwhile runs.
func (s *Sender) HoldUp(meanwhile func()) {
	s.mu.Lock()
	defer s.unlock()
	meanwhile()
}

// TakeNodesAsDistant starts each node with the longest time to answer that one can earn. A near one that a busy
// machine holds up for 200 ms counts as down.
func (s *Sender) TakeNodesAsDistant() {
	s.HoldUp(func() {
		for _, lane := range s.lanes {
			lane.measure(longestLateness)
		}
	})
}

// Age makes it as long since the client's last look for moves as one may be.
func (c *Client) Age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookedAt = c.lookedAt.Add(-lookEvery)
}

// SetTransport replaces the way to the nodes. Call it before any other method.
func (c *Client) SetTransport(through http.RoundTripper) { c.http.Transport = through }
