package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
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
	for _, at := range []int{0, smallestShare - 1, smallestShare, smallestShare + 1, len(txs) - 1} {
		restore := spoil(txs[at])
		require.False(t, v.allHold(txs), at)
		restore()
	}
}

func TestAFewSignaturesOfP256AreWorthSeveralProcessors(t *testing.T) {
	withKeyOf := func(size int) []*chain.Tx {
		return slices.Repeat([]*chain.Tx{{Seals: &chain.Seals{{List: []chain.Seal{{Key: make([]byte, size)}}}}}}, 3*smallestDearShare)
	}
	require.Equal(t, 3, sharesOf(withKeyOf(65)))
	require.Equal(t, 1, sharesOf(withKeyOf(32)))
}

func TestExactlyTheForgersAreBlamedInOneSearch(t *testing.T) {
	txs := signed(t, 2*smallestShare)
	// The fourth group lies across two processors' shares.
	groups := [][]*chain.Tx{nil, txs[:8], nil, txs[8:2500], txs[2500:2501], nil, txs[2501:]}
	for _, c := range []struct{ forged, want []int }{
		{[]int{0}, []int{1}},
		{[]int{7, 8}, []int{1, 3}},
		{[]int{9, 2499}, []int{3}},
		{[]int{2499, 2501}, []int{3, 6}},
		{[]int{1, 2500, len(txs) - 1}, []int{1, 4, 6}},
	} {
		var restores []func()
		for _, at := range c.forged {
			restores = append(restores, spoil(txs[at]))
		}
		v := &Verifier{Work: new(trace.Work)}
		require.Equal(t, c.want, v.blame(groups), c.forged)
		require.EqualValues(t, len(txs), v.Work.TxSignatures.Load())
		for _, restore := range restores {
			restore()
		}
	}
}

func TestWhatWaitsToBeCheckedIsBoundedAndLeavesEveryPeerSomeRoom(t *testing.T) {
	var in Intake
	message, held := [][]byte{make([]byte, 64<<10)}, 0
	for range 20 {
		from, before := new(peerset.Peer), held
		for in.Add(Arrival{From: from, Raw: message}, 0) {
			held += len(message[0])
		}
		require.GreaterOrEqual(t, held-before, floorBytes)
	}
	require.Less(t, held, queueBytes+21*floorBytes)
}

func TestAnOfferWaitsForItsCheckThroughOneWholeTurnAtMost(t *testing.T) {
	var in Intake
	sender, rider, tx := new(peerset.Peer), new(peerset.Peer), make([]byte, 68)
	in.Add(Arrival{From: rider, Raw: [][]byte{tx}, Adopted: true, Backlog: true}, 0)
	in.Add(Arrival{From: sender, Raw: [][]byte{tx, tx, tx}}, 0)
	in.AgeOffers()
	in.Add(Arrival{From: sender, Raw: [][]byte{tx, tx}}, 0)
	require.Equal(t, 5*len(tx), in.OfferedBytes())
	in.AgeOffers()
	require.Equal(t, 2*len(tx), in.OfferedBytes())
	in.AgeOffers()
	require.Len(t, in.queue, 1)
	require.True(t, in.queue[0].Adopted, "this node answers for it")
}

func TestCallersWhoShareABatchAreRefusedOnlyTheirOwnForgeries(t *testing.T) {
	txs := signed(t, 4200)
	for _, forged := range [][]int{nil, {0}, {1, 9}, {4199}} {
		v, all := &Verifier{Work: new(trace.Work)}, make([]Candidate, len(txs))
		for i, tx := range txs {
			all[i].Tx = tx
		}
		for _, at := range forged {
			spoil(txs[at])
		}
		v.Each(all[:1], all[1:10], nil, all[10:])
		var refused []int
		for i, c := range all {
			if c.Err != nil {
				refused = append(refused, i)
				spoil(c.Tx)
			}
		}
		require.Equal(t, forged, refused)
		require.LessOrEqual(t, v.Work.TxSignatures.Load(), uint64(len(txs)*min(1+len(forged), 2)))
	}
}
