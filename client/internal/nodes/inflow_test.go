package nodes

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

const patience = 10 * time.Second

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
		"one that freezes halfway gets one soon": {[]stream{{1 << 20, 2, true}, quick}, 2, 3 * HedgeAfter, false},
		"so does one that drips":                 {[]stream{{10, forEver, false}, quick}, 2, 2 * HedgeAfter, false},
		"one that never ends gets one later":     {[]stream{{4000, forEver, false}, quick}, 2, patience, false},
		"a drip does not outlast the patience":   {[]stream{{10, forEver, false}}, 1, patience + time.Second, true},
		"nor does a flood hold the call":         {[]stream{{1 << 20, forEver, false}}, 1, 2 * patience, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, streams := &Pool{Config: Config{Patience: patience}}, map[*Node]stream{}
				p.roster.Store(new(Roster))
				for _, s := range c.nodes {
					n := new(Node)
					streams[n], p.roster.Load().Nodes = s, append(p.roster.Load().Nodes, n)
				}
				var asked atomic.Int64
				flow, began := new(inflow), time.Now()
				ctx, cancel := flow.within(t.Context(), patience)
				defer cancel()
				_, outcome := askAround(ctx, p, Timing{}, flow, func(ctx context.Context, n *Node) (int, error) {
					asked.Add(1)
					for i := 0; i < streams[n].times && sleep.For(ctx, 100*time.Millisecond); i++ {
						flow.count(streams[n].bytes)
					}
					if streams[n].freezes {
						<-ctx.Done()
					}
					return 0, ctx.Err()
				}, new(Error))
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
		p := &Pool{Config: Config{Patience: patience}}
		p.roster.Store(&Roster{Nodes: []*Node{{}, {}, {}, {}}})
		var senders atomic.Int64
		_, err = askFlowing(t.Context(), p, 0, func(ctx context.Context, _ *Node, flow *inflow) (size int, _ error) {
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
				p, liar, began := &Pool{Config: Config{Patience: patience}}, new(Node), time.Now()
				p.roster.Store(&Roster{Nodes: []*Node{{}, liar, {}, {}}})
				_, err := askFlowing(t.Context(), p, 0, func(ctx context.Context, n *Node, flow *inflow) (int, error) {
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
