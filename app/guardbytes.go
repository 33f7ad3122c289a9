package app

// This file is for programs that run applications.

// guardBytes has what freezes and first replacements of keys have added beyond the state's limit. Those bound themselves, but
// can be far larger than the reserve, so they use up nobody else's room. It is in the bank, since a successor has them too.
var guardBytes = NewCell[uint64]("guard-bytes")

// GuardBytes returns that count.
func GuardBytes(v *View) uint64 { return guardBytes.Get(v.bank()) }

// AddGuardBytes raises it.
func AddGuardBytes(c *Context, more uint64) { guardBytes.Set(c.bank(), GuardBytes(&c.View)+more) }
