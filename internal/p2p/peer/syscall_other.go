//go:build !linux

package peer

import (
	"math"
	"syscall"
	"time"
)

func isUnacknowledged(syscall.RawConn, time.Duration) bool { return false }

func (*unanswered) isStalled(syscall.RawConn) bool { return false }

func sinceAcknowledged(syscall.RawConn) time.Duration { return math.MaxInt64 }

func lagOf(syscall.RawConn) time.Duration { return 0 }

func limitResendGap(syscall.RawConn, *time.Duration) {}
