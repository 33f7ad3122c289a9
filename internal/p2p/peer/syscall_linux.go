package peer

import (
	"math"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"harbor/internal/sockopt"
)

// isUnacknowledged reports whether TCP is trying again, and has heard nothing for a span. TCP_USER_TIMEOUT
// would say the same of a peer that answers every probe and only does not read, which is how a link is paused.
func isUnacknowledged(raw syscall.RawConn, span time.Duration) bool {
	info := tcpInfo(raw)
	return info != nil && (info.Retransmits > 0 || info.Probes > 0) && int64(info.Last_ack_recv) >= span.Milliseconds()
}

// sinceAcknowledged is how long ago the peer's machine last acknowledged anything.
func sinceAcknowledged(raw syscall.RawConn) time.Duration {
	if info := tcpInfo(raw); info != nil {
		return time.Duration(info.Last_ack_recv) * time.Millisecond
	}
	return math.MaxInt64
}

// lagOf is how long the path may take over a round trip, with its queues as they have lately been. The peer's process has no part in it.
func lagOf(raw syscall.RawConn) time.Duration {
	if info := tcpInfo(raw); info != nil {
		return min(time.Duration(info.Rtt+4*info.Rttvar)*time.Microsecond, longestLag)
	}
	return 0
}

// limitResendGap keeps TCP from doubling its wait between tries past a second, or twice what the path needs. A link would
// otherwise stay silent after a cut for as long again as that has lasted. gap is the limit that is in force.
func limitResendGap(raw syscall.RawConn, gap *time.Duration) {
	if limit := (2 * lagOf(raw)).Truncate(time.Second) + time.Second; limit != *gap {
		*gap = limit
		_ = sockopt.Set(raw, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(limit.Milliseconds())) // Before Linux 6.15, carriers bridge the wait.
	}
}

// isStalled does not wait for TCP to try again, which takes 200 ms more than a round trip.
func (u *unanswered) isStalled(raw syscall.RawConn) bool {
	info := tcpInfo(raw)
	if info == nil || info.Retransmits > 0 {
		return true
	}
	sent := time.Duration(info.Last_data_sent) * time.Millisecond
	return info.Unacked > 0 && u.age(time.Now(), sent, info.Delivered) >= time.Duration(info.Rtt)*time.Microsecond+AckDelay
}

// tcpInfo does not tell the Go scheduler, for the reason that sockopt.ReadNow has.
func tcpInfo(raw syscall.RawConn) (info *unix.TCPInfo) {
	_ = raw.Control(func(fd uintptr) { // It fails only if the socket is closed, which its reader sees.
		got, size := new(unix.TCPInfo), uint32(unix.SizeofTCPInfo)
		_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(got)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			info = got
		}
	})
	return info
}
