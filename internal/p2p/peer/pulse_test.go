package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rested returns a pulse whose first pings, which come sooner, have been answered.
func rested() *pulse {
	p := new(pulse)
	for pings := 0; pings < roundTripSamples; {
		if ping, _ := p.sweep(); ping {
			pings++
			p.hear()
		}
	}
	p.sweep()
	return p
}

// untilDead sweeps a peer that never answers, and counts the time and the pings that it takes.
func untilDead(p *pulse) (elapsed time.Duration, pings int) {
	for {
		elapsed += defaultTiming.sweep
		ping, dead := p.sweep()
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
		ping, dead := p.sweep()
		require.False(t, ping || dead)
	}
}

func TestRoundTripIsTheLeastOfTheLatestTrueAnswers(t *testing.T) {
	var p pulse
	now := time.Now()
	p.record(30 * time.Millisecond)
	number := p.ask(now)
	p.answer(number+1, now.Add(time.Millisecond))
	p.answer(number, now.Add(time.Millisecond))
	for range roundTripSamples {
		require.Equal(t, 30*time.Millisecond, p.roundTrip())
		p.answer(p.ask(now), now.Add(80*time.Millisecond))
	}
	require.Equal(t, 80*time.Millisecond, p.roundTrip())
}
