package devnet

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

var onlyProvider = []*chain.Genesis{{}}

func neverWaits(t *testing.T) func(error) {
	return func(cause error) { t.Errorf("it waits for %v", cause) }
}

func pretendOutboundPorts(t *testing.T, low, high int) {
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere no block is exposed")
	}
	actual := outboundPorts
	t.Cleanup(func() { outboundPorts = actual })
	outboundPorts = func() (int, int) { return low, high }
}

// connectFrom makes a connection that has a port to itself, as one does that the kernel gave it to.
func connectFrom(t *testing.T, port uint16) (end func(), _ error) {
	listener, err := net.Listen("tcp", localAddress(0))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(loopback), Port: int(port)}}
	conn, err := dialer.Dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	require.NoError(t, conn.(*net.TCPConn).SetLinger(0))
	end = func() { _ = conn.Close() }
	t.Cleanup(end)
	return end, nil
}

func TestDevnetsNeverShareAPort(t *testing.T) {
	var first, second, again Reservation
	defer second.Release()
	defer again.Release()
	h := home.Home(t.TempDir())
	hosts, err := first.Choose(h, 4)
	require.NoError(t, err)
	require.ErrorContains(t, again.retake(t.Context(), hosts, onlyProvider, neverWaits(t)), "ports are in use")

	// The ports of a devnet that has stopped are left for its next start.
	first.Release()
	others, err := second.Choose(home.Home(t.TempDir()), 20)
	require.NoError(t, err)
	for _, host := range hosts {
		require.True(t, claimed(host.Peer.Port))
		require.NotContains(t, others, host)
	}
	require.NoError(t, again.retake(t.Context(), hosts, onlyProvider, neverWaits(t)))
}

func TestADevnetPrefersPortsThatTheKernelDoesNotGiveOut(t *testing.T) {
	pretendOutboundPorts(t, 1024, 24000)
	var ports Reservation
	defer ports.Release()
	hosts, err := ports.Choose(home.Home(t.TempDir()), 10)
	require.NoError(t, err)
	for _, host := range hosts {
		require.Greater(t, int(host.Peer.Port), 24000)
	}
}

func TestOnlyANodeCanHaveAnExposedPort(t *testing.T) {
	pretendOutboundPorts(t, 1024, 65535)
	var ports Reservation
	defer ports.Release()
	hosts, err := ports.Choose(home.Home(t.TempDir()), 1)
	require.NoError(t, err)
	for port := hosts[0].Peer.Port; port < hosts[0].Peer.Port+portsPerHost; port++ {
		_, err := connectFrom(t, port)
		require.ErrorContains(t, err, "address already in use")
		node, err := net.Listen("tcp", localAddress(port))
		require.NoError(t, err)
		require.NoError(t, node.Close())
	}
}

func TestARestartWaitsOnlyForThePortsOfItsLedgers(t *testing.T) {
	pretendOutboundPorts(t, 1024, 65535)
	var again Reservation
	defer again.Release()
	var hosts []Host
	var end func()
	// A closed connection of an earlier test can linger on a port. That stops a dialer, though not a node.
	for tries := 1; end == nil; tries++ {
		var first Reservation
		var err error
		hosts, err = first.Choose(home.Home(t.TempDir()), 1)
		require.NoError(t, err)
		first.Release()
		if _, err = connectFrom(t, hosts[0].API.Port+5); err == nil {
			end, err = connectFrom(t, hosts[0].API.Port)
		}
		if !errors.Is(err, syscall.EADDRINUSE) || tries == 50 {
			require.NoError(t, err)
		}
	}
	waits := 0
	require.NoError(t, again.retake(t.Context(), hosts, onlyProvider, func(error) { waits++; end() }))
	require.Equal(t, 1, waits)
}
