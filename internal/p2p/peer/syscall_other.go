//go:build !linux

package peer

import (
	"syscall"
	"time"
)

func isUnacknowledged(syscall.RawConn, time.Duration) bool { return false }

func (*unanswered) isStalled(syscall.RawConn) bool { return false }

func limitResendGap(syscall.RawConn, *time.Duration) {}
