package client

import "time"

// SetClock replaces the clock by which a ledger is judged to run. Call it before any other method.
func (c *Client) SetClock(now func() time.Time) { c.now = now }

// Prefer makes the next call start at a node, in place of a random one.
func (l *Ledger) Prefer(index int) { l.preferred.Store(int64(index)) }

// HoldUp stops the sender, as a busy machine would, for as long as meanwhile runs.
func (s *Sender) HoldUp(meanwhile func()) {
	s.mu.Lock()
	defer s.unlock()
	meanwhile()
}

// Age makes it as long since the client's last look for moves as one may be.
func (c *Client) Age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookedAt = c.lookedAt.Add(-lookEvery)
}
