package server

import (
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoHostTakesAWholeQuotaAndNoCrowdShutsOutTheNodesOwnMachine(t *testing.T) {
	q := &quota{limit: 8}
	taken := func(address string) (count int) {
		for _, ok := q.take(address); ok; _, ok = q.take(address) {
			count++
		}
		return count
	}
	require.Equal(t, 2, taken("[2001:db8::1]:1"))
	require.Zero(t, taken("[2001:db8::2]:1"))
	release, _ := q.take("192.0.2.1:1")
	for host := range 10 {
		taken(fmt.Sprintf("192.0.2.%d:2", host))
	}
	require.Equal(t, 8, q.used)
	release()
	require.Equal(t, 1, taken("192.0.2.99:1"))
	require.Equal(t, 2, taken("127.0.0.1:1"))
}

func TestConnectionPastTheLimitIsToldSo(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &boundedListener{inner, &quota{limit: 1}}
	dial := func() net.Conn {
		connection, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, connection.Close()) })
		return connection
	}
	accepted := make(chan net.Conn)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted <- connection
		}
	}()
	dial()
	dial()
	first, second := <-accepted, <-accepted
	text, err := io.ReadAll(dial())
	require.NoError(t, err)
	require.Contains(t, string(text), "503")
	require.NoError(t, first.Close())
	dial()
	require.NoError(t, (<-accepted).Close())
	require.NoError(t, second.Close())
	require.NoError(t, listener.Close())
}
