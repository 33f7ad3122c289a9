package peer

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

const (
	testMaxMessage = 8 << 20
	patience       = 30 * time.Second
	anyPort        = "127.0.0.1:0"
)

var testDomain = chain.Domain{Network: chain.Hash{1}, Ledger: 3}

// A node is a mesh with a handler that records what it hears and checks the order of its calls.
type node struct {
	*Mesh
	t   testing.TB
	key chain.PublicKey

	mu       sync.Mutex
	peers    map[ID][]chain.PublicKey
	inCall   map[ID]bool
	inbox    [][]byte
	unlinked int
	logged   bytes.Buffer
	onHear   func(message []byte)
}

type option func(*Config, *timing)

func withKeys(keys ...chain.PrivateKey) option {
	return func(c *Config, _ *timing) { c.Vouch = VouchWith(c.Domain, keys...) }
}

func encodeHello(domain chain.Domain, id ID, keys []chain.PrivateKey) []byte {
	return (&hello{domain, chain.Endorse(chain.LinkDigest(domain, id), keys...)}).encode()
}

func listeningOn(address string) option { return func(c *Config, _ *timing) { c.Listen = address } }

func sweepingEvery(period time.Duration) option {
	return func(_ *Config, t *timing) { t.sweep, t.ping = period, 0 }
}

func newNode(t testing.TB, options ...option) *node {
	t.Helper()
	n := &node{t: t, peers: map[ID][]chain.PublicKey{}, inCall: map[ID]bool{}}
	config := Config{
		Domain: testDomain, Vouch: VouchWith(testDomain, chain.NewPrivateKey()), Listen: anyPort,
		MaxMessage: testMaxMessage, Handler: n, Log: slog.New(slog.NewTextHandler(n, nil)),
	}
	timing := defaultTiming
	for _, apply := range options {
		apply(&config, &timing)
	}
	var err error
	// A peer that is already dialling this address links before start returns. Its call waits for the lock.
	n.locked(func() { n.Mesh, err = start(config, timing) })
	require.NoError(t, err)
	if len(n.self.keys) > 0 {
		n.key = n.self.keys[0]
	}
	t.Cleanup(func() {
		n.Close()
		require.Zero(t, n.peerCount(), "Close returned before every Unlinked")
	})
	return n
}

func newFollower(t testing.TB) *node { return newNode(t, withKeys(), listeningOn("")) }

func (n *node) Linked(id ID, keys []chain.PublicKey) {
	defer n.enter(id, false)()
	if n.RoundTrip(id) <= 0 {
		n.t.Errorf("no round trip to %v at Linked", id)
	}
	n.locked(func() { n.peers[id] = keys })
}

func (n *node) Unlinked(id ID) {
	defer n.enter(id, true)()
	n.locked(func() {
		delete(n.peers, id)
		n.unlinked++
	})
}

func (n *node) Receive(id ID, message []byte) error {
	defer n.enter(id, true)()
	if string(message) == "garbage" {
		return errors.New("that is garbage")
	}
	var onHear func([]byte)
	n.locked(func() { n.inbox, onHear = append(n.inbox, message), n.onHear })
	if onHear != nil {
		onHear(message)
	}
	return nil
}

func (n *node) enter(id ID, shouldBeLinked bool) (leave func()) {
	n.locked(func() {
		if _, isLinked := n.peers[id]; isLinked != shouldBeLinked || n.inCall[id] {
			n.t.Errorf("a call for %v is out of order or overlaps another", id)
		}
		n.inCall[id] = true
	})
	return func() { n.locked(func() { delete(n.inCall, id) }) }
}

func (n *node) Write(line []byte) (count int, err error) {
	n.locked(func() { count, err = n.logged.Write(line) })
	return count, err
}

func (n *node) locked(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *node) target() Target { return Target{Key: n.key, Address: n.Address()} }

func (n *node) want(others ...*node) {
	var targets []Target
	for _, other := range others {
		targets = append(targets, other.target())
	}
	n.Want(targets)
}

func (n *node) keysOf(id ID) (keys []chain.PublicKey, isLinked bool) {
	n.locked(func() { keys, isLinked = n.peers[id] })
	return keys, isLinked
}

func (n *node) has(id ID) bool {
	_, isLinked := n.keysOf(id)
	return isLinked
}

func (n *node) peerCount() (count int) {
	n.locked(func() { count = len(n.peers) })
	return count
}

func (n *node) unlinkedCount() (count int) {
	n.locked(func() { count = n.unlinked })
	return count
}

func (n *node) warnings() (text string) {
	n.locked(func() { text = n.logged.String() })
	return text
}

func (n *node) awaitMessages(count int) (inbox [][]byte) {
	n.t.Helper()
	await(n.t, "the messages arrive", func() bool {
		n.locked(func() { inbox = slices.Clone(n.inbox) })
		return len(inbox) >= count
	})
	return inbox
}

// stall makes the handler wait in every Receive until resume is called.
func (n *node) stall() (resume func()) {
	gate := make(chan struct{})
	n.locked(func() { n.onHear = func([]byte) { <-gate } })
	resume = sync.OnceFunc(func() { close(gate) })
	n.t.Cleanup(resume)
	return resume
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	require.Eventually(t, holds, patience, 2*time.Millisecond, what)
}

func awaitLink(a, b *node) {
	a.t.Helper()
	await(a.t, "the two are linked", func() bool { return a.has(b.ID()) && b.has(a.ID()) })
}

func linkUp(a, b *node) {
	a.t.Helper()
	a.want(b)
	awaitLink(a, b)
}

// An impostor is the far end of a link, played by hand. It reads and writes only when told to.
type impostor struct {
	*tls.Conn
	id ID
}

// dialAs completes TLS with n under a fresh ID, and sends the hello that it is given.
func dialAs(n *node, hello func(ID) []byte) *impostor {
	n.t.Helper()
	self, err := newIdentity(testDomain, nil)
	require.NoError(n.t, err)
	conn, err := tls.Dial("tcp", n.Address(), self.tls)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = conn.NetConn().Close() })
	require.NoError(n.t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = conn.Write(hello(self.id))
	require.NoError(n.t, err)
	return &impostor{conn, self.id}
}

func linkImpostor(n *node, keys ...chain.PrivateKey) *impostor {
	n.t.Helper()
	const accept = 0
	far := dialAs(n, func(id ID) []byte { return append(encodeHello(testDomain, id, keys), accept) })
	await(n.t, "the impostor is linked", func() bool { return n.has(far.id) })
	return far
}

// awaitHangUp reads until the other side closes the connection.
func awaitHangUp(t *testing.T, conn net.Conn) {
	t.Helper()
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err := io.Copy(io.Discard, conn)
	var failure net.Error
	require.False(t, errors.As(err, &failure) && failure.Timeout(), "the connection stayed open")
}
