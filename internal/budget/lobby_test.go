package budget

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
)

func TestAWholeRequestDoesNotWaitBehindItsHostsHalfSentOnes(t *testing.T) {
	const flood = 50
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, admitted := Limit(socket, 1000), make(chan *Conn)
	defer func() { require.NoError(t, listener.Close()) }()
	lobby := NewLobby(func(c *Conn) { admitted <- c })
	enter := func(request string) *Conn {
		caller, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, caller.Close()) })
		_, err = io.WriteString(caller, request)
		require.NoError(t, err)
		c, err := listener.Accept()
		require.NoError(t, err)
		lobby.Enter(c.(*Conn))
		return c.(*Conn)
	}
	var honest *Conn
	for i := range 2 * flood {
		if enter("GET /healthz HTTP/1.1\r\n"); i == flood {
			honest = enter("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
		}
	}
	place := 0
	for i := range 2*flood + 1 {
		c := <-admitted
		if require.NoError(t, c.Close()); c == honest {
			place = i
		}
	}
	knownbug.Expect(t, "half-sent-requests-delay-neighbours", func(t require.TestingT) { require.LessOrEqual(t, place, 2*admitAtOnce) })
}
