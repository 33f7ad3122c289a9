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
			size := txsIn(in.checks[0].batch)
			in.learn(in.checks[0].batch, cost*time.Duration(size))
			sizes, in.checks = append(sizes, size), nil
		}
		return sizes
	}
	require.Equal(t, []int{256, 1024, 4096, 4096}, sizesAt(6*time.Microsecond, 4))
	require.Equal(t, []int{4096, 500, 500}, sizesAt(50*time.Microsecond, 3))
}

func TestFullBatchesAreCheckedSideBySideAndHandedOnInOrder(t *testing.T) {
	var ends []func()
	var firsts []byte
	in := &Intake{
		OpenSieve: func() Sieve { return Sieve{} }, Background: func(_, done func()) { ends = append(ends, done) },
		HasCores: func() bool { return true }, OnChecked: func(a *Arrival) { firsts = append(firsts, a.Raw[0][0]) }, fitting: FullBatch,
	}
	raw := make([][]byte, 3*FullBatch+10)
	for i := range raw {
		raw[i] = []byte{byte(i / FullBatch)}
	}
	in.Add(Arrival{From: new(peerset.Peer), Raw: raw}, 0)
	in.Advance(pace.Never, Appetite{Fresh: true}, new(pace.NewAlarm(time.Hour)))
	require.Len(t, ends, 3, "the last few wait for more")
	require.Equal(t, len(raw), in.OfferedBytes())
	ends[2]()
	ends[1]()
	require.Empty(t, firsts)
	ends[0]()
	require.Equal(t, []byte{0, 1, 2}, firsts)
}
