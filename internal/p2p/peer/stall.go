package peer

import (
	"sync"
	"syscall"
	"time"
)

// unanswered remembers the oldest send that has been seen with no acknowledgement after it. The kernel tells only of the
// newest, so a link that is written to more often than once a round trip would hide its cut until TCP tried again.
type unanswered struct {
	mu        sync.Mutex
	sentAt    time.Time
	delivered uint32
}

// isStalled judges by a single look.
func isStalled(raw syscall.RawConn) bool { return new(unanswered).isStalled(raw) }

// age takes how long ago the kernel last sent data, and its count of acknowledged packets, which is 0 before Linux 4.18.
func (u *unanswered) age(now time.Time, sent time.Duration, delivered uint32) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	if delivered != u.delivered || delivered == 0 {
		u.sentAt, u.delivered = now.Add(-sent), delivered
	}
	return now.Sub(u.sentAt)
}
