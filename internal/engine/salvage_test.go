package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllOfALargeBlockThatIsSkippedIsSavedWithoutASecondCheck(t *testing.T) {
	f := newForgery(t)
	f.listener = f.leaderOf(1)
	f.offer.Txs = f.payments(5000)
	f.send()
	checked := f.listener.work.TxSignatures.Load()
	require.EqualValues(t, 5000, checked)
	f.skipTo(secondRound)
	f.reach(5)
	require.Equal(t, 5000, f.txsIn(4)+f.txsIn(5))
	require.Equal(t, checked, f.listener.work.TxSignatures.Load())
}
