package pace

import "time"

// Never is an uptime that does not come.
const Never = time.Duration(1<<63 - 1)

// An Alarm goes round the duties of a node, and keeps the earliest uptime at which one will be due.
type Alarm struct {
	Now, At time.Duration
}

// NewAlarm returns an alarm that is not set.
func NewAlarm(now time.Duration) Alarm { return Alarm{Now: now, At: Never} }

// Set makes the alarm ring no later than at.
func (a *Alarm) Set(at time.Duration) { a.At = min(a.At, at) }

// Reached reports whether an uptime has come, and otherwise sets the alarm for it.
func (a *Alarm) Reached(at time.Duration) bool {
	if a.Now < at {
		a.Set(at)
	}
	return a.Now >= at
}
