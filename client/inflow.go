package client

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"harbor/api"
)

const (
	// leastRate, in bytes a second, is the slowest at which an answer counts as arriving.
	leastRate = 16 << 10
	// mostCounted keeps a node that never finishes from holding a call for ever.
	mostCounted = api.MaxResponseBytes
)

// An inflow tells a long answer on a thin link from silence, by the bytes that arrive for one call from all
// nodes. Each byte earns the time that it would take at leastRate. A nil inflow earns nothing.
type inflow struct {
	mu      sync.Mutex
	counted int
	// silentAt is when the answers count as stopped, and giveUpAt when the call ends.
	silentAt, giveUpAt time.Time
	giveUp             *time.Timer
	patience           time.Duration
	// rivalAt is when another node is asked though bytes arrive, since the sender may be what is slow. Each
	// rival takes a share of the link, so rivalEvery doubles.
	rivalAt    time.Time
	rivalEvery time.Duration
	hadRival   bool
	// alone means that a node which is sending gets no rival.
	alone bool
}

// askFlowing is ask for an answer that may take long to arrive, whose bytes the call counts in flow. If several nodes
// sent and none finished, they may have starved each other. Then it asks once more, and leaves the link to one at a time.
func askFlowing[T any](ctx context.Context, l *Ledger, wait time.Duration, do func(context.Context, *node, *inflow) (T, error)) (T, error) {
	try := func(flow *inflow) (T, error) {
		return askLong(ctx, l, wait, flow, func(ctx context.Context, n *node) (T, error) { return do(ctx, n, flow) })
	}
	flow := new(inflow)
	answer, err := try(flow)
	if !IsOutage(err) || !flow.wasShared() {
		return answer, err
	}
	// The first may be what is slow, so the turn goes round from one such failure to the next.
	l.moveOn()
	return try(&inflow{alone: true})
}

func (f *inflow) wasShared() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hadRival
}

// within is context.WithTimeout, with the time that bytes earn. It comes before the first request.
func (f *inflow) within(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	if f == nil {
		return context.WithTimeout(ctx, patience)
	}
	ctx, cancel := context.WithCancel(ctx)
	f.patience, f.giveUpAt, f.giveUp = patience, time.Now().Add(patience), time.AfterFunc(patience, cancel)
	f.rivalEvery, f.rivalAt = patience/2, time.Now().Add(patience/2)
	return ctx, func() {
		f.giveUp.Stop()
		cancel()
	}
}

func (f *inflow) count(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.counted += bytes; f.counted > mostCounted {
		return
	}
	now, earned := time.Now(), time.Duration(bytes)*time.Second/leastRate
	// No burst earns more than a fresh start would have.
	f.silentAt = now.Add(min(max(f.silentAt.Sub(now), 0)+earned, hedgeAfter))
	left := min(f.giveUpAt.Sub(now)+earned, f.patience)
	f.giveUpAt = now.Add(left)
	f.giveUp.Reset(left)
}

// hasBegun reports whether more has arrived than refusals would account for.
func (f *inflow) hasBegun() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.counted > leastRate
}

// delaysHedge returns how much longer to wait before another node is asked. At zero, the caller asks one.
func (f *inflow) delaysHedge() time.Duration {
	if f == nil {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if f.silentAt.After(now) && !f.rivalAt.After(now) && !f.alone {
		f.rivalEvery, f.hadRival = 2*f.rivalEvery, true
		f.rivalAt = now.Add(f.rivalEvery)
		return 0
	}
	return max(f.silentAt.Sub(now), 0)
}

type inflowKey struct{}

// counting returns a context whose requests add their answers' bytes.
func (f *inflow) counting(ctx context.Context) context.Context {
	return context.WithValue(ctx, inflowKey{}, f)
}

func newHTTPClient() *http.Client {
	client := api.NewHTTPClient()
	client.Transport = countingTransport{client.Transport.(*http.Transport)}
	return client
}

type countingTransport struct{ *http.Transport }

func (t countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if flow, counts := request.Context().Value(inflowKey{}).(*inflow); counts && err == nil {
		response.Body = countingBody{response.Body, flow}
	}
	return response, err
}

type countingBody struct {
	io.ReadCloser
	flow *inflow
}

func (b countingBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	b.flow.count(n)
	return n, err
}
