package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

// A clock that ran ahead would let the node vote on a transaction that has killed it.
func TestTheQuarantineGoesByTheMachinesClock(t *testing.T) {
	id := chain.TxID{1}
	quarantine := quarantineOf([]chain.TxID{id})
	require.Equal(t, map[chain.TxID]bool{id: true}, quarantine.IDs)
	before := chain.TimeOf(time.Now())
	now := quarantine.Clock()
	require.LessOrEqual(t, before, now)
	require.LessOrEqual(t, now, chain.TimeOf(time.Now()))
}
