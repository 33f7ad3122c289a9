package budget

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// busy returns a caller with a call running, which gives back all that it holds when it is cut off.
func busy(b *Budget, address string) (c *Caller) {
	c = NewCaller(address, func() { b.Give(c, b.limit) })
	c.Serve()
	return c
}

func holding(t *testing.T, b *Budget, address string, amount int) *Caller {
	t.Helper()
	c := busy(b, address)
	require.True(t, b.Take(c, amount))
	return c
}

func TestOneCallerMayUseAllUntilAnotherNeedsSome(t *testing.T) {
	b := New(100)
	greedy := holding(t, b, "192.0.2.1:1", 100)
	require.False(t, b.Take(greedy, 1))
	require.False(t, greedy.IsCut())
	holding(t, b, "192.0.2.2:1", 10)
	require.True(t, greedy.IsCut())
	require.Equal(t, 90, b.Free())
	require.False(t, b.Take(greedy, 1))
}

func TestMoreConnectionsAndAddressesOfOneNetworkWinAHostNothing(t *testing.T) {
	b := New(100)
	honest := holding(t, b, "192.0.2.1:1", 30)
	for i := range 70 {
		holding(t, b, fmt.Sprintf("[2001:db8::%x]:1", i), 1)
	}
	require.False(t, b.Take(busy(b, "[2001:db8::ffff]:1"), 1))
	require.True(t, b.Take(honest, 10))
	require.False(t, b.Take(honest, 30), "it would hold the most")
	require.False(t, honest.IsCut())
}

func TestNoCrowdShutsOutTheProcesssOwnMachine(t *testing.T) {
	b := New(100)
	relay := holding(t, b, "127.0.0.1:1", 10)
	for host := range 200 {
		b.Take(busy(b, fmt.Sprintf("192.0.2.%d:1", host)), 1)
	}
	require.True(t, b.Take(relay, 10))
}

func TestCallerThatKeepsTheProcessWaitingGivesWayFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(100)
		large, stuck, moving := holding(t, b, "192.0.2.1:1", 70), holding(t, b, "192.0.2.1:2", 10), holding(t, b, "192.0.2.1:3", 20)
		stuck.Await()
		done := moving.Await()
		time.Sleep(stalledAfter)
		done()
		holding(t, b, "192.0.2.1:4", 5)
		require.Equal(t, []bool{false, true, false}, []bool{large.IsCut(), stuck.IsCut(), moving.IsCut()})
	})
}

func TestPauseBetweenCallsCostsNoConnectionUntilTheIdleHoldMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(100)
		idle := func(port int) *Caller {
			var c *Caller
			c = NewCaller(fmt.Sprintf("192.0.2.1:%d", port), func() { b.Give(c, b.limit) })
			require.True(t, b.Take(c, 1))
			return c
		}
		pausing, greedy := idle(1), holding(t, b, "192.0.2.1:2", 99)
		time.Sleep(stalledAfter)
		require.False(t, b.Take(greedy, 1))
		growing := holding(t, b, "192.0.2.1:3", 10)
		require.Equal(t, []bool{false, true}, []bool{pausing.IsCut(), greedy.IsCut()})

		for port := range 89 {
			idle(10 + port)
		}
		time.Sleep(stalledAfter)
		require.True(t, b.Take(growing, 30))
	})
}

func TestTakerWaitsUntilTheLoserHasReallyLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, slow := New(100), NewCaller("192.0.2.1:1", func() {})
		require.True(t, b.Take(slow, 100))
		require.False(t, b.Take(busy(b, "192.0.2.2:1"), 10))

		time.AfterFunc(time.Second, func() { b.Give(slow, 100) })
		began := time.Now()
		holding(t, b, "192.0.2.3:1", 10)
		require.Equal(t, time.Second, time.Since(began))
		require.Equal(t, 90, b.Free())
	})
}

func TestATakerDoesNotWaitForTheLosersOfLaterTakers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, quick, slow := New(100), NewCaller("192.0.2.1:1", func() {}), NewCaller("192.0.2.2:1", func() {})
		require.True(t, b.Take(quick, 60) && b.Take(slow, 40))
		var got []int
		for host, amount := range []int{10, 25, 25, 25} {
			go func() {
				if b.Take(busy(b, fmt.Sprintf("198.51.100.%d:1", host)), amount) {
					b.mu.Lock()
					defer b.mu.Unlock()
					got = append(got, amount)
				}
			}()
			synctest.Wait()
		}
		b.Give(quick, 60)
		synctest.Wait()
		require.ElementsMatch(t, []int{10, 25, 25}, got)
		b.Give(slow, 40)
		synctest.Wait()
		require.Len(t, got, 4)
	})
}

func TestCrowdOfJobsDelaysAnotherCallerByOnlyAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, crowd := NewQueue(1), NewCaller("192.0.2.1:1", nil)
		var order []string
		queue := func(c *Caller, name string) {
			go func() {
				_ = q.Do(context.Background(), c, func() error { order = append(order, name); time.Sleep(time.Second); return nil })
			}()
			synctest.Wait()
		}
		for range 50 {
			queue(crowd, "crowd")
		}
		queue(NewCaller("192.0.2.1:2", nil), "neighbour")
		for port := range 50 {
			queue(NewCaller(fmt.Sprintf("192.0.2.1:%d", 10+port), nil), "crowd")
		}
		queue(NewCaller("192.0.2.2:1", nil), "stranger")
		time.Sleep(time.Hour)
		require.NoError(t, q.Do(t.Context(), crowd, func() error { return nil }))
		require.Equal(t, []int{1, 2}, []int{slices.Index(order, "stranger"), slices.Index(order, "neighbour")})
		require.Empty(t, q.lanes)
	})
}

func TestConnectionPastTheLimitTakesAnIdleOnesPlaceOrIsToldSo(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, accepted := Limit(inner, 1), make(chan *Conn)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			go func() { _, _ = io.Copy(io.Discard, c); _ = c.Close() }()
			accepted <- c.(*Conn)
		}
	}()
	dial := func() net.Conn {
		connection, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, connection.Close()) })
		return connection
	}
	lastWords := func(connection net.Conn) string {
		text, err := io.ReadAll(connection)
		require.NoError(t, err)
		return string(text)
	}
	first := dial()
	done := (<-accepted).Serve()
	require.Contains(t, lastWords(dial()), "503")
	done()
	dial()
	<-accepted
	require.Empty(t, lastWords(first))
}

func TestARequestThatLiesUnreadOutlastsAnyNumberOfSilentConnections(t *testing.T) {
	const places = 4
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := Limit(inner, places)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	enter := func(request string) *Conn {
		socket, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, socket.Close()) })
		_, err = io.WriteString(socket, request)
		require.NoError(t, err)
		c, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, c.Close()) })
		// A read returns once the request has come, and leaves the rest of it.
		_, err = io.CopyN(io.Discard, c, int64(len(request)/2))
		require.NoError(t, err)
		return c.(*Conn)
	}
	honest := enter("GET /")
	for range 10 * places {
		enter("")
	}
	require.False(t, honest.IsCut())
	for range 10 * places {
		enter("G /")
	}
	require.True(t, honest.IsCut(), "a crowd that sends something must not be able to keep the places")
}

func TestAHostsLineHoldsUpNoOtherHostAndServesBothItsEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitted := make(chan *Conn, 1000)
		lobby := NewLobby(func(c *Conn) { admitted <- c; time.Sleep(time.Second) })
		enter := func(address string) *Conn {
			c := &Conn{Caller: NewCaller(address, func() {})}
			lobby.Enter(c)
			synctest.Wait()
			return c
		}
		var crowd []*Conn
		for range 500 {
			crowd = append(crowd, enter("192.0.2.1:1"))
		}
		for range admitAtOnce {
			<-admitted
		}
		require.Same(t, enter("192.0.2.2:1"), <-admitted)
		crowd[100].Cut()
		time.Sleep(time.Hour)
		synctest.Wait()
		var order []*Conn
		for len(admitted) > 0 {
			order = append(order, <-admitted)
		}
		require.Len(t, order, len(crowd)-admitAtOnce-1)
		require.Less(t, slices.Index(order, crowd[499]), admitAtOnce)
		require.Less(t, slices.Index(order, crowd[admitAtOnce]), 2*admitAtOnce)
		require.Empty(t, lobby.lines)
	})
}

// A burst is a listener that always has another silent connection waiting.
type burst struct{ net.Listener }

func (burst) Accept() (net.Conn, error) {
	socket, _ := net.Pipe()
	return socket, nil
}

func TestABurstOfConnectionsLeavesANewcomerTimeForItsFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places = 250
		listener, lives := Limit(burst{}, places), make(chan time.Duration, 4*places)
		var all []net.Conn
		for i := range cap(lives) {
			c, err := listener.Accept()
			require.NoError(t, err)
			all = append(all, c)
			came := time.Now()
			go func() {
				_, _ = io.Copy(io.Discard, c)
				// The first ones came at one instant, so any of them may be the first to go.
				if i >= 2*places {
					lives <- time.Since(came)
				}
				_ = c.Close()
			}()
		}
		synctest.Wait()
		require.Len(t, lives, places)
		for range places {
			require.InDelta(t, fastestTurnover, <-lives, float64(3*widestGap))
		}
		for _, c := range all {
			require.NoError(t, c.Close())
		}
	})
}

// A lineOfCallers gives one connection from each address in turn.
type lineOfCallers struct {
	net.Listener
	addresses []string
}

type connectionFrom struct {
	net.Conn
	address net.Addr
}

func (c connectionFrom) RemoteAddr() net.Addr { return c.address }

func (l *lineOfCallers) Accept() (net.Conn, error) {
	if len(l.addresses) == 0 {
		return nil, io.EOF
	}
	near, far := net.Pipe()
	address := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(l.addresses[0]))
	l.addresses = l.addresses[1:]
	return connectionFrom{near, address}, far.Close()
}

func TestNoCrowdOfAddressesTakesTheAdmittedsPlaces(t *testing.T) {
	const ledgers, strangers = 3, 20
	line := &lineOfCallers{addresses: slices.Repeat([]string{"192.0.2.1:1"}, ledgers)}
	for i := range strangers {
		line.addresses = append(line.addresses, fmt.Sprintf("198.51.100.%d:1", i))
	}
	listener := Limit(line, 8)
	var hosts []*Conn
	for i := range ledgers + strangers {
		c, err := listener.Accept()
		require.NoError(t, err)
		if i < ledgers {
			hosts = append(hosts, c.(*Conn))
			hosts[i].Serve()
			hosts[i].Admit()
		}
	}
	for _, host := range hosts {
		require.False(t, host.IsCut())
		require.NoError(t, host.Close())
	}
	require.Equal(t, 8, listener.known.Free())
}

func TestACallerThatIsCutOffKeepsItsConnectionOnlyForWhatItIsOwed(t *testing.T) {
	for answeredAfter, want := range map[time.Duration]time.Duration{time.Millisecond: time.Millisecond + lastPacketsFor, time.Hour: lastWordsFor} {
		synctest.Test(t, func(t *testing.T) {
			c, began := NewCaller("10.0.0.1:1", func() {}), time.Now()
			answered, isThere := c.Owe()
			require.True(t, isThere)
			defer time.AfterFunc(answeredAfter, answered).Stop()
			c.Cut()
			require.False(t, New(1).Take(c, 1))
			_, isThere = c.Owe()
			require.False(t, isThere)
			<-c.Ended()
			require.Equal(t, want, time.Since(began))
		})
	}
}
