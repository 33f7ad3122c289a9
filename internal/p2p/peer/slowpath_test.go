package peer

import (
	"context"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/sockopt"
)

// connectAfter makes each try of n at a connection take as long as delay says, unless its time runs out first.
func (n *node) connectAfter(delay func() time.Duration) {
	n.dialTCP = func(ctx context.Context, dialer *net.Dialer, network, address string, silent int) (net.Conn, int, error) {
		takes := delay()
		if pause(ctx, min(takes, dialer.Timeout), nil); takes > dialer.Timeout {
			return nil, 0, os.ErrDeadlineExceeded
		}
		return sockopt.DialInTurn(ctx, &net.Dialer{}, network, address, silent)
	}
}

const quickTry = 10 * time.Millisecond

func tryingQuickly(_ *Config, t *timing) { t.connect = quickTry }

func TestALinkIsMadeOverAPathThatOutlastsEveryQuickTry(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * quickTry, 10 * quickTry, 50 * quickTry} {
		a := newNode(t, tryingQuickly)
		a.connectAfter(func() time.Duration { return roundTrip })
		linkUp(a, newNode(t))
	}
}

func TestAQuickTryFindsTheEndOfACut(t *testing.T) {
	var tries atomic.Int32
	a := newNode(t, tryingQuickly)
	a.connectAfter(func() time.Duration {
		if tries.Add(1) <= 3 {
			return time.Hour
		}
		return 0
	})
	linkUp(a, newNode(t))
}

// delayed returns an address that leads to n, and holds up whatever n says.
func delayed(n *node, delay time.Duration) string {
	listener, err := net.Listen("tcp", anyPort)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = listener.Close() })
	join := func(near net.Conn) {
		defer func() { _ = near.Close() }()
		far, err := net.Dial("tcp", n.Address())
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(far, near)
			_ = far.Close()
		}()
		said := make([]byte, 1<<16)
		for count, err := far.Read(said); err == nil; count, err = far.Read(said) {
			time.Sleep(delay)
			_, _ = near.Write(said[:count])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go join(near)
		}
	}()
	return listener.Addr().String()
}

func TestAHandshakeGoesOnForAsLongAsItMoves(t *testing.T) {
	// It needs two answers at least, which together take longer than it may stand still.
	const delay = 300 * time.Millisecond
	hasty := func(_ *Config, t *timing) { t.handshake = delay * 19 / 10 }
	a, b := newNode(t, hasty), newNode(t, hasty)
	a.Want([]Target{{Key: b.key, Address: delayed(b, delay)}})
	awaitLink(a, b)
}

func TestAPingIsGivenTheTimeThatItsPathNeeds(t *testing.T) {
	a, b := newNode(t), newNode(t)
	linkUp(a, b)
	for _, roundTrip := range []time.Duration{3 * time.Second, 8 * time.Second, 25 * time.Second} {
		slow := &link{socket: a.link(b.ID()).socket}
		slow.pulse.record(roundTrip)
		slow.fitPath()
		elapsed, pings := untilDead(&slow.pulse)
		require.Greater(t, elapsed, 2*roundTrip+sweepEvery)
		require.Equal(t, 1, pings)
	}
}

func TestAMessageThatIsPartlyHereIsArriving(t *testing.T) {
	n := newNode(t, sweepingEvery(time.Hour))
	far := linkImpostor(n, chain.NewPrivateKey())
	send := func(kind byte) {
		_, err := far.Write(append(appendHeader(nil, kind, 1), 0))
		require.NoError(t, err)
	}
	require.False(t, n.IsArriving(far.id))
	await(t, "it arrives", func() bool {
		send(byte(bulk) | continued)
		return n.IsArriving(far.id)
	})
	await(t, "it has stopped growing", func() bool { return !n.IsArriving(far.id) })
	send(byte(bulk))
	n.awaitMessages(1)
	require.False(t, n.IsArriving(far.id))
}
