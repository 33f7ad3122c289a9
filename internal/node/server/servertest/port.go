package servertest

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server"
	"harbor/internal/storage/accountindex"
)

// A Port is a node's API on a loopback address, which closes when the test ends.
type Port struct {
	*Node
	URL string
	// FirstStates is the node's folder for them.
	FirstStates string
	// Calls counts the requests that have arrived.
	Calls atomic.Int64

	http *httptest.Server
	lie  atomic.Pointer[func(proto.Message)]
	tap  atomic.Pointer[Tap]
	// frozen is locked while no byte may pass.
	frozen sync.RWMutex
	thaw   func()
}

// Serve adds a node of a ledger that holds every block, and serves it.
func (n *Network) Serve(name string) *Port { return n.NewNode(name, 1).Serve() }

// ServeAs is Serve for a node that has a validator's signing key.
func (n *Network) ServeAs(name, validator string) *Port {
	node := n.NewNode(name, 1)
	return node.serve(server.Options{Endorse: func(description string) ([]chain.Endorsement, error) {
		return chain.Endorse(chain.DescriptionDigest(node.Genesis().Domain, description), ledgertest.SigningKey(validator)), nil
	}})
}

// ServeIndexed is Serve for a node with an index, which covers the blocks up to a height.
func (n *Network) ServeIndexed(name string, through uint64) *Port {
	node := n.NewNode(name, 1)
	index, err := accountindex.Open(n.t.TempDir())
	require.NoError(n.t, err)
	for height := uint64(1); height <= through; height++ {
		results, err := node.Blocks().Results(height)
		require.NoError(n.t, errors.Join(err, index.Add(results)))
	}
	return node.serve(server.Options{History: &server.History{Index: index, FirstState: node.ledger.FirstState()}})
}

// Serve serves the node's API.
func (n *Node) Serve() *Port { return n.serve(server.Options{}) }

func (n *Node) serve(options server.Options) *Port {
	t := n.network.t
	p := &Port{Node: n, FirstStates: t.TempDir(), thaw: func() {}}
	options.FirstStates, options.Scratch = p.FirstStates, t.TempDir()
	handler := server.New(n, options)
	p.http = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.Calls.Add(1)
		if tap := p.tap.Load(); tap != nil {
			tap.attach(r)
		}
		if lie := p.lie.Load(); lie != nil {
			forged := newForger(w, r, *lie)
			defer forged.finish()
			w = forged
		}
		handler.ServeHTTP(w, r)
	}))
	p.http.Config.Protocols = new(http.Protocols)
	p.http.Config.Protocols.SetHTTP1(true)
	p.http.Config.Protocols.SetUnencryptedHTTP2(true)
	reserve(t, p.http.Listener)
	p.http.Listener = &freezableListener{p.http.Listener, &p.frozen}
	p.http.Start()
	p.URL = p.http.URL
	t.Cleanup(p.Kill)
	return p
}

// reserve keeps one connection on a listener's port until the test ends. Once the listener has closed, the
// system would otherwise give the port to another test's node, and a dead node would seem to answer.
func reserve(t testing.TB, listener net.Listener) {
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(dialled.Close(), accepted.Close())) })
}

// Lie has change rewrite every answer of the calls that start from now on.
func (p *Port) Lie(change func(answer proto.Message)) { p.lie.Store(&change) }

// Freeze makes the port like that of a paused process: connections open, and nothing comes back.
func (p *Port) Freeze() {
	p.frozen.Lock()
	p.thaw = sync.OnceFunc(p.frozen.Unlock)
}

// Thaw ends Freeze.
func (p *Port) Thaw() { p.thaw() }

// Kill closes the port and its connections.
func (p *Port) Kill() {
	// The only error is that of a second call.
	_ = p.http.Config.Close()
	// The server does not know its listener until its goroutine has started.
	_ = p.http.Listener.Close()
	p.thaw()
}

type freezableListener struct {
	net.Listener
	frozen *sync.RWMutex
}

func (l *freezableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &freezableConnection{connection, l.frozen}, err
}

type freezableConnection struct {
	net.Conn
	frozen *sync.RWMutex
}

func (c *freezableConnection) Read(into []byte) (int, error) {
	size, err := c.Conn.Read(into)
	c.frozen.RLock()
	defer c.frozen.RUnlock()
	return size, err
}

func (c *freezableConnection) Write(data []byte) (int, error) {
	c.frozen.RLock()
	defer c.frozen.RUnlock()
	return c.Conn.Write(data)
}
