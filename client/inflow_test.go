package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
	"harbor/internal/sleep"
)

// A stream is a node that sends some bytes every 100 ms, a number of times, and then ends its answer or freezes.
type stream struct {
	bytes, times int
	freezes      bool
}

func TestOnlyBytesAtAFairRateEarnTime(t *testing.T) {
	const forEver = 1 << 30
	quick := stream{}
	for name, c := range map[string]struct {
		nodes  []stream
		asked  int64
		within time.Duration
		fails  bool
	}{
		"a node that is sending gets no rival":   {[]stream{{37_000, 40, false}, quick}, 1, 5 * time.Second, false},
		"one that freezes halfway gets one soon": {[]stream{{1 << 20, 2, true}, quick}, 2, 3 * hedgeAfter, false},
		"so does one that drips":                 {[]stream{{10, forEver, false}, quick}, 2, 2 * hedgeAfter, false},
		"one that never ends gets one later":     {[]stream{{4000, forEver, false}, quick}, 2, DefaultPatience, false},
		"a drip does not outlast the patience":   {[]stream{{10, forEver, false}}, 1, DefaultPatience + time.Second, true},
		"nor does a flood hold the call":         {[]stream{{1 << 20, forEver, false}}, 1, 2 * DefaultPatience, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, streams := &Ledger{client: new(Client)}, map[*node]stream{}
				l.roster.Store(new(roster))
				for _, s := range c.nodes {
					n := new(node)
					streams[n], l.roster.Load().nodes = s, append(l.roster.Load().nodes, n)
				}
				var asked atomic.Int64
				flow, began := new(inflow), time.Now()
				ctx, cancel := flow.within(t.Context(), DefaultPatience)
				defer cancel()
				_, outcome := askAround(ctx, l, 0, 1, flow, func(ctx context.Context, n *node) (int, error) {
					asked.Add(1)
					for i := 0; i < streams[n].times && sleep.For(ctx, 100*time.Millisecond); i++ {
						flow.count(streams[n].bytes)
					}
					if streams[n].freezes {
						<-ctx.Done()
					}
					return 0, ctx.Err()
				}, new(NodeError))
				require.Equal(t, c.fails, outcome != answered)
				require.Equal(t, c.asked, asked.Load())
				require.Less(t, time.Since(began), c.within, "the clock is simulated")
			})
		})
	}
}

// readOverThinLink asks four nodes for an answer over a link that carries 50 KB a second. A node breaks it off after 50 s.
func readOverThinLink(t *testing.T, bytes int) (err error) {
	synctest.Test(t, func(t *testing.T) {
		l := &Ledger{client: &Client{options: Options{Patience: DefaultPatience}}}
		l.roster.Store(&roster{nodes: []*node{{}, {}, {}, {}}})
		var senders atomic.Int64
		_, err = askFlowing(t.Context(), l, 0, func(ctx context.Context, _ *node, flow *inflow) (size int, _ error) {
			senders.Add(1)
			defer senders.Add(-1)
			ctx, cancel := context.WithTimeout(ctx, 50*time.Second)
			defer cancel()
			for size < bytes && sleep.For(ctx, 100*time.Millisecond) {
				share := 5000 / int(senders.Load())
				flow.count(share)
				size += share
			}
			return size, ctx.Err()
		})
	})
	return err
}

func TestAnAnswerThatNeedsTheWholeLinkGetsIt(t *testing.T) {
	require.NoError(t, readOverThinLink(t, 2_000_000))
}

func TestABlockThatTakesTheLinkAMinuteIsRead(t *testing.T) {
	err := readOverThinLink(t, 3_000_000)
	knownbug.Expect(t, "thinner-link-still-stuck", func(t require.TestingT) { require.NoError(t, err) })
}

func TestJunkDoesNotHideNodesThatAreBack(t *testing.T) {
	for name, c := range map[string]struct{ failAfter, backAfter, within time.Duration }{
		"from an outage":                         {0, 10 * time.Second, 20 * time.Second},
		"from one that outlasts the first round": {0, 150 * time.Second, 270 * time.Second},
		"after they broke off their answers":     {50 * time.Second, 3 * time.Minute, 6 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, liar, began := &Ledger{client: &Client{options: Options{Patience: DefaultPatience}}}, new(node), time.Now()
				l.roster.Store(&roster{nodes: []*node{{}, liar, {}, {}}})
				_, err := askFlowing(t.Context(), l, 0, func(ctx context.Context, n *node, flow *inflow) (int, error) {
					for n == liar && sleep.For(ctx, 100*time.Millisecond) {
						flow.count(2000)
					}
					if n != liar && time.Since(began) < c.backAfter && sleep.For(ctx, c.failAfter) {
						return 0, net.ErrClosed
					}
					return 0, ctx.Err()
				})
				require.NoError(t, err)
				require.Less(t, time.Since(began), c.within, "the clock is simulated")
			})
		})
	}
}
