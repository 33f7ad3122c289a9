package sockopt

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveName answers one question in DNS's framing for TCP, with two addresses on loopback.
func serveName(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	query := make([]byte, size)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	// The question follows a header of 12 bytes: a name that ends in zero, its type and its class.
	end := 12 + slices.Index(query[12:], 0) + 5
	answer := slices.Concat(query[:2], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[12:end])
	if wantsIPv4 := query[end-3] == 1; wantsIPv4 {
		for _, last := range []byte{2, 1} {
			answer[7]++
			answer = append(answer, 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 1, 0, 4, 127, 0, 0, last)
		}
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

func TestNeitherASlowLookupNorASilentAddressUsesUpTheTimeToConnect(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)

	dialer := &net.Dialer{Timeout: 1500 * time.Millisecond}
	dialer.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		time.AfterFunc(dialer.Timeout+100*time.Millisecond, func() { serveName(far) })
		return near, nil
	}}
	dialer.ControlContext = func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		if address != listener.Addr().String() {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	conn, err := Dial(t.Context(), dialer, "tcp", "north.harbor.test.:"+port)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}

func TestAnAddressThatConnectsAndStaysSilentGivesWayToTheNext(t *testing.T) {
	primary, standby := net.IPAddr{IP: net.IPv4(127, 0, 0, 1)}, net.IPAddr{IP: net.IPv4(127, 0, 0, 2)}
	for silent, want := range [][]net.IPAddr{{primary, standby}, {standby, primary}, {primary, standby}} {
		require.Equal(t, want, inTurn([]net.IPAddr{primary, standby}, silent))
	}
}

func TestALookupThatGetsNoAnswerIsNoticed(t *testing.T) {
	slowLookupAt.Store(nil)
	require.False(t, AreLookupsSlow())
	ctx, cancel := context.WithCancel(t.Context())
	dialer := &net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}}}
	var dialing sync.WaitGroup
	defer dialing.Wait()
	defer cancel()
	dialing.Go(func() { _, _ = Dial(ctx, dialer, "tcp", "north.harbor.test.:1") })
	require.Eventually(t, AreLookupsSlow, time.Minute, 10*time.Millisecond)
}
