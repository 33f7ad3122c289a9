package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"harbor/internal/budget"
)

const (
	// maxArrivals bounds the inbound handshakes in flight. A whole validator set fits three times.
	maxArrivals = 512
	// acceptPause follows a failure to accept, which mostly means that no file descriptor is left.
	acceptPause = 100 * time.Millisecond
)

var errAccept = errors.New("cannot accept connections; check the limit on open files")

// An arrival is an inbound connection that is not yet a link.
type arrival struct {
	conn   *net.TCPConn
	source netip.Prefix
	key    tag // from its knock; guarded by Mesh.mu
	cancel context.CancelFunc
	done   chan struct{}
}

func listen(address string) (*net.TCPListener, error) {
	// Pings do the work of TCP's keep-alive, and notice a frozen process too.
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// ListenFor lets a mesh that does not listen be dialled for a while. Links outlast that.
func (m *Mesh) ListenFor(address string, span time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return errClosed
	}
	listener, err := listen(address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(m.ctx, span)
	m.workers.Go(func() { m.acceptAll(ctx, listener) })
	m.workers.Go(func() {
		defer cancel()
		<-ctx.Done()
		_ = listener.Close() // Nothing else closes it.
		m.mu.Lock()
		defer m.mu.Unlock()
		// A name that has led to this process may now lead to another.
		for _, t := range m.targets {
			if t.reached == m.self.id {
				t.reached = ID{}
			}
		}
		m.dialMissing()
	})
	return nil
}

func (m *Mesh) acceptAll(ctx context.Context, listener *net.TCPListener) {
	room := budget.FileShare(maxArrivals)
	for ctx.Err() == nil {
		conn, err := listener.AcceptTCP()
		if err == nil {
			m.arrive(conn, room)
		} else if ctx.Err() == nil {
			m.log.report("peer not accepted", fmt.Errorf("%w: %w", errAccept, err))
			pause(ctx, acceptPause, nil)
		}
	}
}

func (m *Mesh) arrive(conn *net.TCPConn, room int) {
	ctx, cancel := context.WithCancel(m.ctx)
	a := &arrival{conn: conn, source: sourceOf(conn.RemoteAddr()), cancel: cancel, done: make(chan struct{})}
	m.mu.Lock()
	if len(m.arrivals) == room {
		// Its file is closed here and now, since a flood can outrun its goroutine.
		oldest := greediest(m.arrivals)
		m.dismiss(oldest)
		defer func() { _ = oldest.conn.Close() }()
	}
	m.arrivals = append(m.arrivals, a)
	m.mu.Unlock()

	var costly bool
	config := &tls.Config{GetConfigForClient: func(first *tls.ClientHelloInfo) (*tls.Config, error) {
		err := m.answerKnock(a, parseKnock(first.ServerName))
		turn, giveUp := context.WithTimeout(ctx, m.timing.handshake)
		defer giveUp()
		if err == nil && !m.awaitHandshake(a, turn.Done()) {
			err = errCrowded
		}
		costly = err == nil
		return m.self.tls, err
	}}
	m.workers.Go(func() {
		if lodger := m.lodgerFor(ctx, conn); lodger != "" {
			m.mu.Lock()
			m.dismiss(a)
			m.mu.Unlock()
			close(a.done)
			m.passOn(conn, lodger)
			return
		}
		id, err := m.handshake(ctx, conn, config, "", m.timing.handshake)
		if err != nil {
			m.log.report("peer not accepted", err, "address", conn.RemoteAddr())
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if l := m.roster.links[id]; costly && (l == nil || l.stranger.Load()) {
			m.roster.suspects.mark(a.source, time.Now().Add(suspectFor))
		}
		m.dismiss(a)
		close(a.done)
	})
}

func (m *Mesh) dismiss(a *arrival) {
	a.cancel()
	m.arrivals = slices.DeleteFunc(m.arrivals, func(other *arrival) bool { return other == a })
}

// greediest returns the oldest arrival from the source that has the most. Nobody has proved a key at
// this point, so this is how a flood is made to push out its own connections.
func greediest(arrivals []*arrival) *arrival {
	counts := map[netip.Prefix]int{}
	for _, a := range arrivals {
		counts[a.source]++
	}
	return slices.MaxFunc(arrivals, func(a, b *arrival) int { return counts[a.source] - counts[b.source] })
}

// answerKnock turns away a dialler to which this process has a link or is about to have one.
func (m *Mesh) answerKnock(a *arrival, k knock) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !k.insists {
		for id, l := range m.roster.links {
			if tagOf(id) == k.process {
				// If the link is dead at the other end, anything sent on it brings a reset.
				if l.pulse.takeKnock(time.Now()) {
					m.workers.Go(l.ping)
				}
				return errDuplicate
			}
		}
		for _, t := range m.targets {
			if t.connected && tagOf(t.Key) == k.key && dialsFirst(keyTag(m.self.keys), k.key) {
				return errDuplicate
			}
		}
	}
	a.key = k.key
	return nil
}

// sourceOf returns the addresses that one party is taken to control: one of IPv4, or a /64 of IPv6.
func sourceOf(address net.Addr) netip.Prefix {
	tcp, _ := address.(*net.TCPAddr)
	ip := tcp.AddrPort().Addr().Unmap()
	if ip.Is6() && !ip.IsLoopback() {
		return netip.PrefixFrom(ip, 64).Masked()
	}
	return netip.PrefixFrom(ip, ip.BitLen())
}
