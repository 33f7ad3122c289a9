package peer

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/budget"
	"harbor/internal/sockopt"
)

// An ID names a process. It is the public half of a TLS key that is drawn at random at each start.
type ID [32]byte

// String returns enough of the ID to tell processes apart in a log.
func (id ID) String() string { return hex.EncodeToString(id[:6]) }

// A Handler hears what happens on links. For one ID, calls never overlap and come in the order
// Linked, Receive..., Unlinked. It may call any method of the Mesh but Close. A call that waits
// holds up that one peer or, if that is a stranger, the messages of all strangers.
type Handler interface {
	// Linked reports a new link, and the signing keys that the process has proved to hold.
	Linked(id ID, keys []chain.PublicKey)
	// Unlinked reports the end of a link. Messages sent on it may have been lost.
	Unlinked(id ID)
	// Receive hands over a message, which the handler may keep. An error drops the peer, as Drop does.
	Receive(id ID, message []byte) error
}

// Config is what a Mesh needs to start.
type Config struct {
	Domain chain.Domain
	// Vouch is called once, and is nil for a follower.
	Vouch Voucher
	// Listen is a host and port, or empty for outbound links only.
	Listen string
	// MaxMessage bounds a message, in bytes. Every node of a ledger must use the same.
	MaxMessage int
	Handler    Handler
	// IsAtWork, if set, reports whether the holder of a key has just shown itself alive in another way. It must not wait.
	IsAtWork func(chain.PublicKey) bool
	// Clock is the wall clock that is compared with the peers'. Nil is the system's.
	Clock func() chain.Time
	// Log may be nil.
	Log *slog.Logger
}

// A Target is a process to stay linked to.
type Target struct {
	// Key is a signing key of the process, or zero for whoever is at the address (a seed).
	Key     chain.PublicKey
	Address string
}

// A Mesh is one process's links on one ledger. Its methods are safe on any goroutine. They never
// call the handler and, except for Close, never wait for it or for a peer.
type Mesh struct {
	config   Config
	timing   timing
	self     *identity
	listener *net.TCPListener
	log      *quietLog
	counters counters
	dialTCP  func(_ context.Context, _ *net.Dialer, network, address string, silent int) (_ net.Conn, addresses int, _ error)
	// passedOn counts the connections to lodgers, and arriving the links with a message that is partly here.
	passedOn, arriving atomic.Int32

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	strangersTurn                 sync.Mutex
	strangersTime, handshakesTime *budget.Throttle

	mu       sync.Mutex
	roster   *roster
	targets  map[Target]*target
	arrivals []*arrival // oldest first
	// mismatches is by dialled address.
	mismatches map[string]mismatch
	lodgers    map[chain.LedgerID]string
}

// timing holds the periods that a mesh works by.
type timing struct {
	sweep     time.Duration // between two looks at every link's health
	connect   time.Duration // for a quick try at a TCP connection
	handshake time.Duration // for which a handshake may stand still
	shun      time.Duration // for which a dropped peer is refused
	ping      time.Duration // what a ping or a pong is charged, which allows 10 a second
}

const sweepEvery = 2 * time.Second

var defaultTiming = timing{
	sweep: sweepEvery, connect: connectTimeout, handshake: 10 * time.Second, shun: 5 * time.Second, ping: 200 * time.Microsecond,
}

// Start draws an ID and begins to listen. Call Know at once: until then every peer is a stranger.
func Start(config Config) (*Mesh, error) { return start(config, defaultTiming) }

func start(config Config, timing timing) (*Mesh, error) {
	if config.Handler == nil || config.MaxMessage <= 0 {
		return nil, errors.New("peer links need a handler and a positive limit on messages")
	}
	if config.Clock == nil {
		config.Clock = func() chain.Time { return chain.TimeOf(time.Now()) }
	}
	self, err := newIdentity(config.Domain, config.Vouch)
	if err != nil {
		return nil, err
	}
	m := &Mesh{
		config: config, timing: timing, self: self, log: newQuietLog(config.Log), dialTCP: sockopt.DialInTurn,
		roster: newRoster(), targets: map[Target]*target{}, mismatches: map[string]mismatch{},
		strangersTime: budget.NewThrottle(strangersCores), handshakesTime: budget.NewThrottle(strangersCores),
	}
	if config.Listen != "" {
		if m.listener, err = listen(config.Listen); err != nil {
			return nil, fmt.Errorf("cannot listen for peers (stop what uses the address, or choose another): %w", err)
		}
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	if m.listener != nil {
		m.workers.Go(func() { m.acceptAll(m.ctx, m.listener) })
	}
	m.workers.Go(m.sweepAll)
	return m, nil
}

// ID returns this process's ID.
func (m *Mesh) ID() ID { return m.self.id }

// Address returns the host and port that the mesh listens on, or "" if it does not listen.
func (m *Mesh) Address() string {
	if m.listener == nil {
		return ""
	}
	return m.listener.Addr().String()
}

// Close ends every link, and returns once the handler has returned from its last call.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.cancel()
	for _, l := range m.roster.links {
		l.end(errClosed)
	}
	m.mu.Unlock()
	if m.listener != nil {
		_ = m.listener.Close() // fails only when Close is called twice
	}
	m.workers.Wait()
}

// Send sends a message ahead of all bulk. The message may be shared among peers and must never
// change. Without a link to id nothing happens; a message over MaxMessage, or a full queue, ends the link.
func (m *Mesh) Send(id ID, message []byte) {
	if l := m.link(id); l != nil {
		l.send(urgent, message)
	}
}

// SendBulk is Send for a message that urgent ones may overtake, even once it is partly sent.
func (m *Mesh) SendBulk(id ID, message []byte) {
	if l := m.link(id); l != nil {
		l.send(bulk, message)
	}
}

// Queued returns how many bytes wait to be sent to id, so that a sender of bulk can pace itself.
// Each lane holds twice MaxMessage, in at most 4,096 messages.
func (m *Mesh) Queued(id ID) int {
	if l := m.link(id); l != nil {
		return l.queued()
	}
	return 0
}

// AckDelay is how long a peer's machine may hold back an acknowledgement.
const AckDelay = 50 * time.Millisecond

// IsStalled reports whether id's machine is late to acknowledge what was sent to it. That tells a broken path from a
// slow or frozen process, whose kernel still answers. Only Linux can tell.
func (m *Mesh) IsStalled(id ID) bool {
	l := m.link(id)
	return l == nil || l.socket.unanswered.isStalled(l.socket.raw)
}

// Nearby is a difference between round trips that is too small to choose a peer by.
const Nearby = 15 * time.Millisecond

// RoundTrip returns the least of the latest round trips to id, or 0 without a link. There is one
// by the time of Linked.
func (m *Mesh) RoundTrip(id ID) time.Duration {
	if l := m.link(id); l != nil {
		return l.pulse.roundTrip()
	}
	return 0
}

// Pause stops reading from a peer for a while, from its next message on. TCP then holds the peer back,
// so that what it sends costs nothing.
func (m *Mesh) Pause(id ID, span time.Duration) {
	if l := m.link(id); l != nil {
		l.pause.Store(int64(span))
	}
}

// Drop ends the link to a peer that misbehaved, and refuses it and its keys for a few seconds.
func (m *Mesh) Drop(id ID) {
	if l := m.link(id); l != nil {
		m.shun(l, errDropped)
	}
}

// Know replaces the keys whose links are never crowded out by strangers.
func (m *Mesh) Know(keys []chain.PublicKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roster.known = setOf(keys)
	m.roster.review()
}

// Block replaces the keys that get no link, and ends the links that they have.
func (m *Mesh) Block(keys []chain.PublicKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roster.blocked = setOf(keys)
	m.roster.review()
	m.dialMissing()
}

func (m *Mesh) link(id ID) *link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.roster.links[id]
}

func (m *Mesh) shun(l *link, cause error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roster.shun(l, time.Now().Add(m.timing.shun))
	l.end(cause)
}

// serve runs a link from Linked to Unlinked. The link leaves the roster only afterwards, which is
// what keeps the calls for two links of one ID apart.
func (m *Mesh) serve(l *link) {
	m.counters.linked.Add(1)
	l.writeSome()
	m.config.Handler.Linked(l.id, l.keys)
	err := l.receiveAll(m.config.Handler)
	if errors.Is(err, errGarbage) {
		m.shun(l, err)
	}
	l.end(err)
	_ = l.socket.Close() // the link's first failure is the one to report
	m.log.report("peer link ended", l.cause(), "peer", l.id, "address", l.socket.RemoteAddr())
	m.config.Handler.Unlinked(l.id)

	m.mu.Lock()
	defer m.mu.Unlock()
	m.roster.remove(l)
	close(l.gone)
	m.dialMissing()
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}
