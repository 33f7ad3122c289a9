package peer

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakesTakeAtMostAQuarterOfTheFiles(t *testing.T) {
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: usual.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) })
	a := newNode(t, func(_ *Config, t *timing) { t.handshake = time.Hour })
	var mute []net.Conn
	for range 1024/4 + 1 {
		conn, err := net.Dial("tcp", a.Address())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		mute = append(mute, conn)
	}
	awaitHangUp(t, mute[0])
}
