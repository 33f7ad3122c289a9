package server

import (
	"net/netip"
	"sync"
)

// hostShares is how many remote hosts it takes to use up a quota.
const hostShares = 4

// A quota bounds how many of something are in use. No remote host gets more than a share, and the
// node's own machine has one more that is its alone, so that no crowd can shut out the relay.
type quota struct {
	limit int

	mu     sync.Mutex
	used   int
	byHost map[netip.Addr]int
}

// take returns a function that gives the unit back, or false if there is none for that address.
func (q *quota) take(address string) (release func(), ok bool) {
	host, share := hostOf(address), max(q.limit/hostShares, 1)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used >= q.limit+share || !host.IsLoopback() && (q.used >= q.limit || q.byHost[host] >= share) {
		return nil, false
	}
	if q.byHost == nil {
		q.byHost = map[netip.Addr]int{}
	}
	q.used++
	q.byHost[host]++
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.used--
		if q.byHost[host]--; q.byHost[host] == 0 {
			delete(q.byHost, host)
		}
	}, true
}

// hostOf counts a whole IPv6 network as one host, since one machine can have all of it.
func hostOf(address string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address)
	host := parsed.Addr().Unmap()
	if host.Is6() && !host.IsLoopback() {
		return netip.PrefixFrom(host, 64).Masked().Addr()
	}
	return host
}
