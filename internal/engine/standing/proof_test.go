package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// onBlock gives the proof a block that was made at one uptime, and arrives at another. Blocks are a second apart.
func (f *Proof) onBlock(made, now, clockLead time.Duration) {
	epoch := time.Unix(1e9, 0)
	f.OnHead(epoch.Add(made), epoch.Add(now+clockLead), time.Second, now, now)
}

func TestAnOldStampAfterAStallDoesNotLetASlowClockHideADelay(t *testing.T) {
	const lag = 20 * time.Second
	var f Proof
	f.onBlock(time.Minute, time.Minute, -lag)
	// The next block was locked as the stall began, and is committed as it ends, while echoes are quick.
	resumed := time.Minute + lag
	f.echoed = resumed
	f.onBlock(time.Minute+time.Second, resumed, -lag)
	f.onBlock(resumed+time.Second, resumed+time.Second+lag, -lag)
	require.Less(t, f.Until(), resumed+lag)
}

// untilOnFarLink returns when the proof runs out after the second minute, which begins with a stamp that is so far ahead.
func untilOnFarLink(trip, ahead time.Duration) time.Duration {
	var f Proof
	f.onBlock(time.Minute+ahead, time.Minute, 0)
	for now := time.Minute; now < 2*time.Minute; now += time.Second {
		f.echoed = now - trip
		f.onBlock(now-trip/2, now, 0)
	}
	return f.Until()
}

func TestStampsThatWereOnceAheadDoNotStopANodeOnAFarLink(t *testing.T) {
	require.Greater(t, untilOnFarLink(5*time.Second, 10*time.Second), 2*time.Minute)
}
