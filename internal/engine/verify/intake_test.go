package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

func TestALeaderWhoseBlockHasEndedChecksOnlyWhatItAnswersFor(t *testing.T) {
	var in Intake
	txs, sated := [][]byte{make([]byte, 68)}, Appetite{IsSated: true}
	in.Add(Arrival{From: new(peerset.Peer), Raw: txs}, 0)
	require.True(t, in.HoldsFrom(0, Appetite{}))
	require.False(t, in.HoldsFrom(0, sated))
	in.Add(Arrival{From: new(peerset.Peer), Raw: txs, Adopted: true}, 0)
	require.True(t, in.HoldsFrom(0, sated))
}

func TestBatchesGrowOnlyOnACoreThatEndsThemSoon(t *testing.T) {
	in := &Intake{OpenSieve: func() Sieve { return Sieve{} }, Background: func(_, _ func()) {}}
	in.Add(Arrival{From: new(peerset.Peer), Raw: make([][]byte, 20_000)}, 0)
	sizesAt := func(cost time.Duration, batches int) (sizes []int) {
		for range batches {
			in.Advance(pace.Never, Appetite{Fresh: true}, new(pace.NewAlarm(0)))
			size := len(in.batch[0].Raw)
			in.learn(in.batch, cost*time.Duration(size))
			sizes, in.busy = append(sizes, size), false
		}
		return sizes
	}
	require.Equal(t, []int{256, 1024, 4096, 4096}, sizesAt(6*time.Microsecond, 4))
	require.Equal(t, []int{4096, 500, 500}, sizesAt(50*time.Microsecond, 3))
}
