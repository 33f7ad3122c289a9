package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// leastOffer plays blocks of a size that take so long, again and again, and returns the least part of the offer that was left.
func (r *rig) leastOffer(bytes int, took ...time.Duration) float64 {
	r.OnFinal(Outcome{})
	whole, least := float64(r.Offered()), 1.0
	for i := range 60 {
		r.OnFinal(Outcome{Bytes: bytes, Took: took[i%len(took)]})
		least = min(least, float64(r.Offered())/whole)
	}
	return least
}

func TestHeavyBlocksThatMissTheirPeriodLowerTheOfferUntilTheyAreTimely(t *testing.T) {
	r := newRig(t)
	require.InDelta(t, 0.25, r.leastOffer(mega, 1400*time.Millisecond), 0.01)
	braked := r.Offered()
	r.leastOffer(mega, 500*time.Millisecond)
	require.InEpsilon(t, 4*braked, r.Offered(), 0.01)
}

func TestLatenessThatSizeDoesNotExplainLeavesTheOffer(t *testing.T) {
	const timely, late = 300 * time.Millisecond, 3 * time.Second
	require.InDelta(t, 1, newRig(t).leastOffer(10_000, late), 0.01, "the blocks are light")
	require.InDelta(t, hardestStep, newRig(t).leastOffer(mega, timely, timely, late), 0.01, "a third of the leaders are late, which does not add up")
	distant := newRig(t)
	distant.Pace.SetInterval(250 * time.Millisecond)
	require.InDelta(t, 1, distant.leastOffer(mega, 600*time.Millisecond), 0.01, "the period is too short for the distance")
}
