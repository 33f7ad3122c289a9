package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/budget"
)

// A countingListener reports each connection that is taken from the system's queue.
type countingListener struct {
	net.Listener
	taken chan struct{}
}

func (l countingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	l.taken <- struct{}{}
	return socket, err
}

func TestConnectionsWaitForMemoryTogetherAndNotInTheSystemsQueue(t *testing.T) {
	const callers = 20
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	g, slowToLeave := newGate(nil), budget.NewCaller("192.0.2.1:1", func() {})
	require.True(t, g.memory.Take(slowToLeave, memoryBudget))
	counting := countingListener{inner, make(chan struct{}, callers+1)}
	listener := newMeteredListener(budget.Limit(counting, maxConnections), g)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	for range callers {
		socket, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, socket.Close()) })
		<-counting.taken
	}
	// A loop that waited would have given up on each of the earlier ones.
	g.memory.Give(slowToLeave, memoryBudget)
	for range callers {
		c, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, c.Close())
	}
}
