package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

const window = 1 << 20

// An asker is an entry node with an endless queue.
type asker struct {
	peerset.Peer
	isBacklog, sendsNothing bool
	sent                    int
}

// lead plays the period before a block is due, and returns the bytes that have come by then.
func lead(askers ...*asker) (held int) {
	b := &Bank{Pace: pace.New()}
	b.Pace.SetInterval(time.Second)
	byPeer := map[*peerset.Peer]*asker{}
	for i, a := range askers {
		byPeer[&a.Peer], held = a, held+a.sent
		b.OnDemand(&a.Peer, chain.PublicKey{byte(i)}, wire.Credit{Height: 1, Bytes: 1 << 31, Backlog: a.isBacklog}, 1)
	}
	partOf := func(owner chain.PublicKey) float64 { return float64(askers[owner[0]].sent) / float64(max(held, 1)) }
	vacancy := func(uint64) Vacancy {
		return Vacancy{Window: window, Held: held, Backlog: window / 2, Due: time.Second, PartOf: partOf}
	}
	for alarm := pace.NewAlarm(0); alarm.Now < time.Second; alarm = pace.NewAlarm(alarm.At) {
		for _, grant := range b.Advance(1, vacancy, &alarm) {
			if a, bytes := byPeer[grant.To], int(grant.Bytes); !a.sendsNothing {
				a.sent, held = a.sent+bytes, held+bytes
				b.OnForward(grant.To, grant.Backlog, bytes/100, bytes)
			}
		}
	}
	return held
}

func askers(count int, model asker) (all []*asker) {
	for range count {
		all = append(all, new(model))
	}
	return all
}

func TestALeaderLetsInAboutOneBlockHoweverManyAsk(t *testing.T) {
	for _, count := range []int{1, 3, 150} {
		require.InEpsilon(t, window, lead(askers(count, asker{})...), 0.25)
	}
}

func TestEntryNodesShareABlockEvenly(t *testing.T) {
	all := askers(4, asker{})
	lead(all...)
	for _, a := range all {
		require.Equal(t, window/4, a.sent)
	}
}

// The leader has never met the faulty ones, and they ask first. The others have sent only a small share unasked.
func TestThoseWhoAskAndSendNothingKeepNothingFromABlock(t *testing.T) {
	for _, faulty := range []int{1, 8, 45, 120} {
		for _, honest := range []int{1, 30, 105} {
			all := append(askers(faulty, asker{sendsNothing: true}), askers(honest, asker{sent: window / 600})...)
			require.Greater(t, lead(all...), window*9/10, "%d faulty beside %d", faulty, honest)
		}
	}
}

func TestABacklogGetsItsPartOfABlockAtMostAndAnEighthAtLeast(t *testing.T) {
	require.InEpsilon(t, window/2, lead(&asker{isBacklog: true}), 0.13)
	fresh, backlog := &asker{}, &asker{isBacklog: true}
	lead(fresh, backlog)
	require.GreaterOrEqual(t, fresh.sent, window*7/8)
	require.GreaterOrEqual(t, backlog.sent, window/8)
}
