package client

// Prefer makes the next call start at a node, in place of a random one.
func (l *Ledger) Prefer(index int) { l.preferred.Store(int64(index)) }
