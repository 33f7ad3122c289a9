package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine/pace"
	"harbor/internal/p2p/peer"
)

func TestALongBenchHoldsOnlyWhileAnotherSourceWillDo(t *testing.T) {
	var a asker
	failed, other := a.source(peer.ID{1}), a.source(peer.ID{2})
	failed.failures, other.roundTrip = 10, pace.AnswerWait
	failed.weight, other.weight = 2, 2
	a.bench(failed)
	all := func(*source) bool { return true }
	require.Nil(t, a.pick(is(failed), all, a.byCost()))
	a.begin(pace.AnswerWait)
	require.Same(t, other, a.pick(all, all, a.byCost()))
	require.Same(t, failed, a.pick(is(failed), all, a.byCost()))
}
