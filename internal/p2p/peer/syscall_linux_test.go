package peer

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// deafen makes a socket lose every packet, as behind a cut.
func deafen(t *testing.T, raw syscall.RawConn) {
	dropAll := []unix.SockFilter{{Code: syscall.BPF_RET | syscall.BPF_K}}
	require.NoError(t, raw.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll[0]}))
	}))
}

func TestAHandshakeThatACutCatchesIsGivenOneSpan(t *testing.T) {
	listener, err := net.Listen("tcp", anyPort)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	s, err := newSocket(conn.(*net.TCPConn), &counters{})
	require.NoError(t, err)
	deafen(t, s.raw)
	_, err = s.Write([]byte("never acknowledged"))
	require.NoError(t, err)

	const span = 200 * time.Millisecond
	await(t, "the cut has lasted", func() bool { return isUnacknowledged(s.raw, max(span, lagOf(s.raw))) })
	// The bubble's clock counts the wait, however busy the machine is.
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		s.noteGreeting()
		awaitStandstill(t.Context(), s, span)
		require.Equal(t, min(max(span, lagOf(s.raw)), mostSpans*span), time.Since(began))
	})
}

func TestTCPTriesACutLinkOnceASecond(t *testing.T) {
	n, other := newNode(t), newNode(t)
	n.want(other)
	awaitLink(n, other)
	far := &link{mesh: n.Mesh, socket: n.link(other.ID()).socket, source: netip.MustParsePrefix("192.0.2.1/32")}
	far.isCut()
	var gapMs int
	var err error
	require.NoError(t, far.socket.raw.Control(func(fd uintptr) { gapMs, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS) }))
	if err != nil {
		t.Skip("it needs Linux 6.15")
	}
	require.EqualValues(t, far.pulse.resendGap.Milliseconds(), gapMs)
}

func TestAPeerThatOnlyDoesNotReadIsNotCutOffAndOneThatHearsNothingIs(t *testing.T) {
	const span = 100 * time.Millisecond
	n, paused, deaf := newNode(t), newNode(t), newNode(t)
	n.want(paused, deaf)
	awaitLink(n, paused)
	awaitLink(n, deaf)
	require.NoError(t, paused.link(n.ID()).socket.SetReadBuffer(256<<10))
	paused.stall()
	n.Send(paused.ID(), []byte("the last that it reads"))
	n.SendBulk(paused.ID(), randomBytes(testMaxMessage))

	deafen(t, deaf.link(n.ID()).socket.raw)
	n.Send(deaf.ID(), []byte("lost"))
	await(t, "the cut shows", func() bool { return isUnacknowledged(n.link(deaf.ID()).socket.raw, 10*span) })
	require.Positive(t, n.Queued(paused.ID()))
	await(t, "the pause does not", func() bool { return !isUnacknowledged(n.link(paused.ID()).socket.raw, span) })
	require.True(t, n.IsStalled(deaf.ID()))
	await(t, "a peer that only does not read is not stalled", func() bool { return !n.IsStalled(paused.ID()) })

	// Only a link beyond loopback is ended for it.
	for peer, want := range map[*node]bool{paused: false, deaf: true} {
		far := &link{mesh: n.Mesh, socket: n.link(peer.ID()).socket, source: netip.MustParsePrefix("192.0.2.1/32")}
		for range cutSweeps {
			require.False(t, far.isCut())
		}
		require.Equal(t, want, far.isCut())
	}
}
