package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

// rested returns a pulse whose first pings, which come sooner, have been answered.
func rested() *pulse {
	p := new(pulse)
	p.record(80 * time.Millisecond)
	for pings := 0; pings < roundTripSamples; {
		if ping, _ := p.sweep(1); ping {
			pings++
			p.hear()
		}
	}
	p.sweep(1)
	return p
}

// untilDead sweeps a peer that never answers, and counts the time and the pings that it takes.
func untilDead(p *pulse) (elapsed time.Duration, pings int) {
	for {
		elapsed += defaultTiming.sweep
		ping, dead := p.sweep(1)
		if dead {
			return elapsed, pings
		}
		if ping {
			pings++
		}
	}
}

func TestSilenceAfterASendEndsTheLinkWithinTenSeconds(t *testing.T) {
	p := rested()
	p.expectAnswer()
	elapsed, pings := untilDead(p)
	require.Equal(t, 10*time.Second, elapsed)
	require.Equal(t, 1, pings)
}

func TestUnusedLinkIsCheckedEveryOneToThreeMinutes(t *testing.T) {
	elapsed, pings := untilDead(rested())
	require.InDelta(t, 125, elapsed.Seconds(), 65)
	require.Equal(t, 1, pings)
}

func TestConversationNeedsNoPings(t *testing.T) {
	p := rested()
	for range restSweeps/2 - 2 {
		p.hear()
		p.expectAnswer()
		ping, dead := p.sweep(1)
		require.False(t, ping || dead)
	}
}

func TestRoundTripIsTheLeastOfTheLatestTrueAnswers(t *testing.T) {
	var p pulse
	now := time.Now()
	p.record(30 * time.Millisecond)
	number := p.ask(now, false)
	p.answer(number+1, now.Add(time.Millisecond))
	p.answer(number, now.Add(time.Millisecond))
	for range roundTripSamples {
		require.Equal(t, 30*time.Millisecond, p.roundTrip())
		p.answer(p.ask(now, false), now.Add(80*time.Millisecond))
	}
	require.Equal(t, 80*time.Millisecond, p.roundTrip())
}

func TestRoutinePingsDoNotGrowWithTheSet(t *testing.T) {
	const links, sweeps = 256, 100_000
	p, pings := rested(), 0
	for range sweeps {
		if ping, _ := p.sweep(links); ping {
			pings++
			p.hear()
		}
	}
	require.Less(t, pings*links, sweeps, "fewer than one a sweep, on all links together")
}

func TestOnlyAPeerThatIsKnownToBeAtWorkIsSparedItsPing(t *testing.T) {
	busy, absent := newNode(t), newNode(t)
	n := newNode(t, sweepingEvery(time.Hour), func(c *Config, _ *timing) {
		c.IsAtWork = func(key chain.PublicKey) bool { return key == busy.key }
	})
	n.want(busy, absent)
	for other, isSpared := range map[*node]bool{busy: true, absent: false} {
		awaitLink(n, other)
		// A copy of the link hears none of the peer's own pings.
		l := &link{mesh: n.Mesh, keys: []chain.PublicKey{other.key}, socket: n.link(other.ID()).socket}
		l.pulse.expectAnswer()
		l.pulse.unanswered = 1
		await(t, "the link is judged", func() bool {
			l.excuse()
			return l.pulse.expects.Load() != isSpared
		})
	}
}

func TestAmongManyLinksANewOneIsPingedOnceInItsFirstTenSeconds(t *testing.T) {
	var p pulse
	p.record(100 * time.Millisecond)
	pings := 0
	for range 10 * time.Second / sweepEvery {
		if ping, _ := p.sweep(150); ping {
			pings++
			p.hear()
		}
	}
	require.Equal(t, 1, pings)
}

func TestAnAnswerIsFollowedByNoPing(t *testing.T) {
	asker, answerer := new(tally), new(tally)
	a, _ := startTally(t, asker)
	defer a.Close()
	meshes := make(chan *Mesh, 1)
	answerer.echo = func(id ID, message []byte) { (<-meshes).Send(id, message) }
	b, target := startTally(t, answerer)
	defer b.Close()
	meshes <- b
	a.Want([]Target{target})
	await(t, "they are linked", func() bool { return asker.links.Load() == 1 })

	a.Send(b.ID(), []byte("question"))
	await(t, "the answer has come", func() bool { return asker.messages.Load() == 1 })
	require.False(t, b.link(a.ID()).pulse.expects.Load())
}
