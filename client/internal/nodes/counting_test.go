package nodes

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A pacedWeb serves long answers at any URL, over pipes that carry 18 KB a second.
type pacedWeb struct {
	net.Listener
	client         *http.Client
	ends           chan net.Conn
	dialed, served atomic.Int64
}

func newPacedWeb(t *testing.T) *pacedWeb {
	w := &pacedWeb{client: NewHTTPClient(), ends: make(chan net.Conn)}
	transport := w.client.Transport.(countingTransport)
	transport.DialContext = withCounting(func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		w.dialed.Add(1)
		w.ends <- far
		return pacedConn{near}, nil
	})
	server := &http.Server{Protocols: transport.Protocols, ReadHeaderTimeout: time.Minute, Handler: w}
	go func() { _ = server.Serve(w) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Minute)
	})
	return w
}

func (w *pacedWeb) ServeHTTP(answer http.ResponseWriter, _ *http.Request) {
	w.served.Add(1)
	_, _ = answer.Write(make([]byte, 4*frameBytes))
}

func (w *pacedWeb) Accept() (net.Conn, error) {
	if end, isOpen := <-w.ends; isOpen {
		return end, nil
	}
	return nil, net.ErrClosed
}

func (w *pacedWeb) Close() error {
	close(w.ends)
	return nil
}

func (w *pacedWeb) get(ctx context.Context, url string) (int64, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	response, err := w.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.Copy(io.Discard, response.Body)
}

type pacedConn struct{ net.Conn }

func (c pacedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into[:min(len(into), 1400)])
	time.Sleep(time.Duration(n) * time.Second / 18_000)
	return n, err
}

func TestAFrameThatIsStillArrivingIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, p := newPacedWeb(t), &Pool{Config: Config{Patience: patience}}
		p.roster.Store(&Roster{Nodes: []*Node{{URL: "http://a.invalid"}, {URL: "http://b.invalid"}}})
		_, err := askFlowing(t.Context(), p, 0, func(ctx context.Context, n *Node, flow *inflow) (int64, error) {
			return w.get(flow.counting(ctx), n.URL)
		})
		require.NoError(t, err)
		require.EqualValues(t, 1, w.served.Load())
	})
}

func TestASlowPageThatIsGivenUpEndsItsConnectionUnlessThatIsShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const url = "http://a.invalid"
		w := newPacedWeb(t)
		giveUpPage := func() {
			flow := new(inflow)
			ctx, cancel := flow.within(t.Context(), patience)
			time.AfterFunc(3*time.Second, cancel)
			_, err := w.get(flow.counting(ctx), url)
			require.ErrorIs(t, err, context.Canceled)
			time.Sleep(RetryAfter)
		}
		giveUpPage()
		other := make(chan error, 1)
		go func() {
			_, err := w.get(t.Context(), url)
			other <- err
		}()
		time.Sleep(HedgeAfter)
		require.EqualValues(t, 2, w.dialed.Load())
		giveUpPage()
		require.NoError(t, <-other)
	})
}
