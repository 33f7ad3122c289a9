//go:build !linux

package peer

import (
	"syscall"
	"time"
)

func isUnacknowledged(syscall.RawConn, time.Duration) bool { return false }

func (*unanswered) isStalled(syscall.RawConn) bool { return false }

func isInFlight(syscall.RawConn) bool { return false }

func lagOf(syscall.RawConn) time.Duration { return 0 }

func limitResendGap(syscall.RawConn, *time.Duration) {}
