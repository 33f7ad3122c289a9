package signerconn

import (
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/signer"
)

type sessionFunc func(*signer.Request) (*signer.Reply, error)

func (f sessionFunc) Do(request *signer.Request) (*signer.Reply, error) { return f(request) }

func link(id byte) *signer.Request { return &signer.Request{Link: &signer.Link{ID: [32]byte{id}}} }

func echo(request *signer.Request) (*signer.Reply, error) {
	return &signer.Reply{Keys: []chain.PublicKey{request.Link.ID}}, nil
}

// serve returns the node's end of a connection, and what Serve will return.
func serve(t *testing.T, session sessionFunc) (net.Conn, <-chan error) {
	near, far := net.Pipe()
	t.Cleanup(func() { _ = near.Close() })
	served := make(chan error, 1)
	go func() { served <- Serve(far, session) }()
	return near, served
}

func TestEachOfManyCallsGetsItsOwnReply(t *testing.T) {
	conn, served := serve(t, echo)
	client := NewClient(conn)
	var calls sync.WaitGroup
	for id := range byte(200) {
		calls.Go(func() {
			reply, err := client.Do(link(id))
			assert.NoError(t, err)
			assert.Equal(t, &signer.Reply{Keys: []chain.PublicKey{{id}}}, reply)
		})
	}
	calls.Wait()
	require.NoError(t, client.Close())
	require.NoError(t, <-served)
}

func TestASlowCallHoldsUpNoOtherAndServeOutlastsIt(t *testing.T) {
	entered, release := make(chan struct{}), make(chan struct{})
	var finished atomic.Bool
	conn, served := serve(t, func(request *signer.Request) (*signer.Reply, error) {
		if request.Link.ID[0] == 1 {
			close(entered)
			<-release
			finished.Store(true)
		}
		return echo(request)
	})
	client, slow := NewClient(conn), make(chan error)
	go func() { _, err := client.Do(link(1)); slow <- err }()
	<-entered
	for range 3 * slots {
		_, err := client.Do(link(2))
		require.NoError(t, err)
	}
	require.NoError(t, client.Close())
	require.ErrorIs(t, <-slow, net.ErrClosed)
	require.Empty(t, served)
	close(release)
	require.NoError(t, <-served)
	require.True(t, finished.Load())
}

func TestTheNodeIsToldWhyItsSignerFailed(t *testing.T) {
	for cause, session := range map[string]sessionFunc{
		"the disk is full": func(*signer.Request) (*signer.Reply, error) { return nil, errors.New("the disk is full") },
		"panic: a bug":     func(*signer.Request) (*signer.Reply, error) { panic("a bug") },
	} {
		conn, served := serve(t, session)
		client := NewClient(conn)
		for range 2 * slots {
			_, err := client.Do(link(1))
			require.ErrorContains(t, err, cause)
		}
		require.ErrorContains(t, <-served, cause)
	}
}

func TestAnOversizedRequestIsRefusedAndTheSessionGoesOn(t *testing.T) {
	conn, _ := serve(t, echo)
	client := NewClient(conn)
	_, err := signer.Ask(client, &signer.Request{Describe: &signer.Describe{Text: strings.Repeat("x", maxBodyBytes)}})
	require.ErrorContains(t, err, "of at most")
	_, err = client.Do(link(1))
	require.NoError(t, err)
}

func TestGarbageEndsASessionBeforeTheSignerSeesIt(t *testing.T) {
	request := codec.Encode(link(1))
	for name, garbage := range map[string][]byte{
		"too long":     {0xff, 0, 0, 0, 0, byte(kindRequest)},
		"no such slot": append([]byte{0, 0, 0, byte(len(request)), slots, byte(kindRequest)}, request...),
		"a reply":      append([]byte{0, 0, 0, byte(len(request)), 0, byte(kindReply)}, request...),
		"no request":   {0, 0, 0, 1, 0, byte(kindRequest), 7},
	} {
		conn, served := serve(t, func(request *signer.Request) (*signer.Reply, error) {
			t.Error("the signer was asked:", name)
			return echo(request)
		})
		go func() { _, _ = conn.Write(garbage) }()
		_, _ = io.Copy(io.Discard, conn)
		require.ErrorIs(t, <-served, errGarbage, name)
	}
}

// BenchmarkCall is the cost of the connection alone, over a local socket.
func BenchmarkCall(b *testing.B) {
	for name, size := range map[string]int{"seal": 100, "vote among 150": 14_000} {
		b.Run(name, func(b *testing.B) {
			listener, err := net.Listen("unix", filepath.Join(b.TempDir(), "s"))
			require.NoError(b, err)
			near, err := net.Dial("unix", listener.Addr().String())
			require.NoError(b, err)
			far, err := listener.Accept()
			require.NoError(b, errors.Join(err, listener.Close()))
			reply := &signer.Reply{Signatures: make([]chain.Signature, 1)}
			go func() {
				_ = Serve(far, sessionFunc(func(*signer.Request) (*signer.Reply, error) { return reply, nil }))
			}()
			client, request := NewClient(near), &signer.Request{Seal: &signer.Seal{Word: make([]byte, size)}}
			for b.Loop() && err == nil {
				_, err = client.Do(request)
			}
			require.NoError(b, errors.Join(err, client.Close()))
		})
	}
}
