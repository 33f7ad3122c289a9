package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestOnlyATransactionThatIsFoundRunningEachTimeIsEndless(t *testing.T) {
	var s suspects
	for _, id := range []chain.TxID{{1}, {2}, {1}} {
		for range stuckLooks - 1 {
			_, isEndless := s.look([]chain.TxID{id})
			require.False(t, isEndless)
		}
	}
	id, isEndless := s.look([]chain.TxID{{2}, {1}})
	require.True(t, isEndless)
	require.Equal(t, chain.TxID{1}, id)
}
