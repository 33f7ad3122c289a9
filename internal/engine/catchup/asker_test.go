package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/p2p/peer"
)

func TestALongBenchHoldsOnlyWhileAnotherSourceWillDo(t *testing.T) {
	var a asker
	failed, other := a.source(peer.ID{1}), a.source(peer.ID{2})
	failed.failures, other.roundTrip = 10, longestAnswerWait
	a.bench(failed)
	require.Nil(t, a.pick(is(failed)))
	a.begin(longestAnswerWait)
	require.Same(t, other, a.pick(func(*source) bool { return true }))
	require.Same(t, failed, a.pick(is(failed)))
}
