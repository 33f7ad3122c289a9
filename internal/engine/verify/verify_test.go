package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger/ledgertest"
)

func signed(t *testing.T, count int) (txs []*chain.Tx) {
	key := ledgertest.Key("alice")
	for salt := range uint32(count) {
		tx, err := chain.SignTx(chain.Hash{}, key, chain.TxBody{Guard: chain.Guard{Salt: salt}, Operations: []chain.Operation{{Kind: "pay"}}})
		require.NoError(t, err)
		txs = append(txs, tx)
	}
	return txs
}

// spoil changes a signature, and returns the way to change it back.
func spoil(tx *chain.Tx) (restore func()) {
	flip := func() { tx.Raw[len(tx.Raw)-40] ^= 1 }
	flip()
	return flip
}

func TestAForgeryIsFoundAnywhereInABatchThatProcessorsShare(t *testing.T) {
	v, txs := &Verifier{Work: new(trace.Work)}, signed(t, 2*smallestShare+1)
	require.True(t, v.allHold(txs))
	for _, at := range []int{0, smallestShare, smallestShare + 1, len(txs) - 1} {
		restore := spoil(txs[at])
		require.False(t, v.allHold(txs), at)
		restore()
	}
}

func TestBlamingOneForgerCostsAFewTimesTheBatch(t *testing.T) {
	txs := signed(t, 128)
	groups := slices.Collect(slices.Chunk(txs, 8))
	for forger, group := range groups {
		v, restore := &Verifier{Work: new(trace.Work)}, spoil(group[3])
		require.Equal(t, []int{forger}, v.blame(groups))
		require.LessOrEqual(t, v.Work.TxSignatures.Load(), uint64(3*len(txs)))
		restore()
	}
}

func TestWhatWaitsToBeCheckedIsBoundedAndLeavesEveryPeerSomeRoom(t *testing.T) {
	var in Intake
	message, held := [][]byte{make([]byte, 64<<10)}, 0
	for range 20 {
		from, before := new(peerset.Peer), held
		for in.Add(Arrival{From: from, Raw: message}, pace.Gather) {
			held += len(message[0])
		}
		require.GreaterOrEqual(t, held-before, floorBytes)
	}
	require.Less(t, held, queueBytes+21*floorBytes)
}
