package execute

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/engine/verify"
	"harbor/internal/p2p/wire"
)

func TestPartsInAnyOrderReachTheWorkerOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var want, got []*chain.Tx
		parts, events := make([]*verify.Part, rapid.IntRange(1, 6).Draw(t, "parts")), []int{-1}
		for number := range parts {
			parts[number], events = &verify.Part{}, append(events, number)
			for range rapid.SampledFrom([]int{0, 1, 3, stepTxs, 2*stepTxs + 1}).Draw(t, "txs") {
				parts[number].Txs = append(parts[number].Txs, new(chain.Tx))
			}
			want = append(want, parts[number].Txs...)
		}
		rapid.SampledFrom(parts).Draw(t, "opens").Opening = &wire.Opening{Time: 7}

		run, begun, finished := NewRun("v0"), false, false
		for _, number := range rapid.Permutation(events).Draw(t, "order") {
			require.False(t, finished)
			if number < 0 {
				run.End(len(parts))
			} else {
				run.Put(number, parts[number])
			}
			for s, found := run.next(); found && !finished; s, found = run.next() {
				require.Equal(t, !begun, s.begins)
				require.True(t, begun || s.offer.Time == 7)
				require.LessOrEqual(t, len(s.txs), stepTxs)
				got, begun, finished = append(got, s.txs...), true, s.finishes
			}
		}
		require.True(t, finished)
		require.Len(t, got, len(want))
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("transaction %d is out of order", i)
			}
		}
	})
}

func TestOnlyCheckedPartsOutlastTheirRound(t *testing.T) {
	run, checked := NewRun("v0"), []*chain.Tx{{ID: chain.TxID{1}}}
	run.Put(0, &verify.Part{Txs: []*chain.Tx{{ID: chain.TxID{2}}}})
	run.Put(2, &verify.Part{Txs: checked, Checked: true})
	require.Equal(t, checked, run.CheckedTxs())
}

func TestTrialsAreBounded(t *testing.T) {
	p := New(Config{})
	for range mostTrials {
		p.Try(new(chain.Delivery), 0, nil)
	}
	var err error
	p.Try(new(chain.Delivery), 0, func(outcome error) { err = outcome })
	require.ErrorIs(t, err, ErrBusy)
}
