package peer

import (
	"context"
	"net"
	"sync"
	"time"

	"harbor/internal/sockopt"
)

// connectTimeout is just past the kernel's second try, so that a region which returns is found within a second.
const connectTimeout = 1500 * time.Millisecond

// connect makes a TCP connection to a target, and also returns how many addresses that has.
//
// One try stays open for as long as any path may take. The kernel repeats that ever more seldom, and would be late
// to find the end of a cut. So quick tries follow each other beside it, and the first connection counts.
func (m *Mesh) connect(t *target) (_ *net.TCPConn, addresses int, _ error) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	var (
		first   sync.Once
		conn    *net.TCPConn
		failure error
	)
	try := func(timeout time.Duration, isPatient bool) {
		m.counters.dials.Add(1)
		dialer := net.Dialer{Timeout: timeout, KeepAlive: -1, Control: sockopt.SharePort}
		made, count, err := m.dialTCP(ctx, &dialer, "tcp", t.Address, t.silences)
		if err != nil && !isPatient {
			return
		}
		first.Do(func() {
			conn, _ = made.(*net.TCPConn)
			made, addresses, failure = nil, count, err
			cancel()
		})
		if made != nil {
			_ = made.Close() // Nothing was written to it.
		}
	}
	var tries sync.WaitGroup
	tries.Go(func() { try(longestLag, true) })
	for pause(ctx, m.timing.connect+t.lag, nil); ctx.Err() == nil; {
		if pause(ctx, m.timing.connect/3+t.lag, nil); !m.isLacking(t) {
			cancel()
		} else if ctx.Err() == nil {
			try(m.timing.connect, false)
		}
	}
	tries.Wait()
	return conn, addresses, failure
}

func (m *Mesh) isLacking(t *target) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lacks(t)
}
