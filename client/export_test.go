package client

import (
	"net/http"
	"time"
)

// LeastSlack is the least time after which a Sender takes a node for silent.
const LeastSlack = leastSlack

// HoldScouts keeps a Sender from copying a transaction to another node only because no block is known to pass.
func (s *Sender) HoldScouts() {
	s.mu.Lock()
	defer s.unlock()
	for _, lane := range s.lanes {
		lane.scoutAt = time.Now().Add(time.Hour)
	}
}

// SetClock replaces the clock by which blocks seem recent and proofs age. Call it before any other method.
func (c *Client) SetClock(now func() time.Time) { c.verifier.Now = now }

// Prefer makes the next call start at a node, in place of a random one.
func (l *Ledger) Prefer(index int) { l.pool.Prefer(index) }

// AsIfByName makes a new handle one that was opened by its name.
func (l *Ledger) AsIfByName() *Ledger { return l.named() }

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
