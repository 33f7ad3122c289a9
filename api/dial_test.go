package api

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestCallsThatBeginTogetherShareAFewConnections(t *testing.T) {
	const fullConnections, callsEach = 2 * mostDials, 100
	const calls = fullConnections * callsEach
	var arrived sync.WaitGroup
	arrived.Add(calls)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		// No call ends before all are open, so the bound on dials must not be one on connections.
		arrived.Done()
		arrived.Wait()
	}))
	server.Config.Protocols, server.Config.HTTP2 = new(http.Protocols), &http.HTTP2Config{MaxConcurrentStreams: callsEach}
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	var dials atomic.Int64
	client := NewHTTPClient()
	defer client.CloseIdleConnections()
	transport := client.Transport.(*http.Transport)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		const roundTrip = 20 * time.Millisecond
		dials.Add(1)
		time.Sleep(roundTrip)
		return dial(ctx, network, address)
	}
	var callers errgroup.Group
	for range calls {
		callers.Go(func() error {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
			response, err := client.Do(request)
			if err != nil {
				arrived.Done()
				return err
			}
			return response.Body.Close()
		})
	}
	require.NoError(t, callers.Wait())
	t.Log(dials.Load(), "dials")
	require.Less(t, dials.Load(), int64(calls/2))
}
