package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine/height"
)

func TestCutoffsAfterALateBlockReturnToTheGrid(t *testing.T) {
	const ms = time.Millisecond
	cutoffs := func(from time.Duration) (at []time.Duration) {
		for _, turn := range laterTurns(nil, height.Forecast{}, 1, 0, from, 250*ms, 200*ms) {
			at = append(at, turn.Cutoff)
		}
		return at
	}
	require.Equal(t, []time.Duration{250 * ms, 500 * ms}, cutoffs(0))
	require.Equal(t, []time.Duration{310 * ms, 500 * ms}, cutoffs(160*ms))
	require.Equal(t, []time.Duration{750 * ms, 1000 * ms}, cutoffs(520*ms))
}
