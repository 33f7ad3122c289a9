package pool

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
)

func txOf(sender byte, number int) *chain.Tx {
	return &chain.Tx{Raw: make([]byte, 150), Sender: chain.Address{sender}, ID: chain.TxID{sender, byte(number), byte(number >> 8)}}
}

func flood(p *Txs, sender byte) (taken int) {
	for p.Add(txOf(sender, taken), 0) {
		taken++
	}
	return taken
}

func TestHeavySendersLeaveRoomForOthers(t *testing.T) {
	p := NewTxs(1000 * minWeight)
	require.Equal(t, 500, flood(p, 1))
	require.Equal(t, 250, flood(p, 2))
	require.True(t, p.Add(txOf(3, 0), 0))
	require.True(t, p.Add(txOf(1, 0), 0), "a resend is harmless even past the sender's share")
	require.Equal(t, 751, p.Len())

	require.Equal(t, 751, p.Remove(func(*chain.Tx) bool { return true }))
	require.Zero(t, p.Bytes())
	require.Empty(t, p.bySender)
}

func TestACopyWithAnotherSignatureIsNotTakenForTheCheckedOne(t *testing.T) {
	p, forged := NewTxs(1000*minWeight), txOf(1, 0)
	forged.Raw[149]++
	require.False(t, p.HasExactly(txOf(1, 0)))
	p.Add(txOf(1, 0), 0)
	require.True(t, p.HasExactly(txOf(1, 0)))
	require.True(t, p.Has(forged.ID))
	require.False(t, p.HasExactly(forged))
}

func TestInAFullBlockSendersTakeTurns(t *testing.T) {
	heavy := []*chain.Tx{txOf(1, 0), txOf(1, 1), txOf(1, 2)}
	light := txOf(2, 0)
	all := []*chain.Tx{heavy[0], heavy[1], heavy[2], light}
	require.Equal(t, all, Fairest(all, 4))
	require.Equal(t, []*chain.Tx{heavy[0], light, heavy[1]}, Fairest(all, 3))
}

func evidence(from chain.LedgerID, height uint64) *chain.Delivery {
	d := &chain.Delivery{Evidence: &chain.Evidence{Ledger: from}}
	d.Evidence.First.Height = height
	return d
}

func packet(from chain.LedgerID, height uint64) *chain.Delivery {
	d := &chain.Delivery{Packet: &chain.Packet{}}
	d.Packet.Header.Ledger, d.Packet.Header.Height = from, height
	return d
}

func passes(*chain.Delivery) error { return nil }

func TestCopiesAndOlderPacketsAreNotEvenChecked(t *testing.T) {
	var p Deliveries
	require.NoError(t, p.Add(evidence(1, 5), passes))
	require.NoError(t, p.Add(packet(1, 8), passes))
	require.NoError(t, p.Add(packet(1, 9), passes))
	require.ErrorIs(t, p.Add(evidence(1, 5), nil), ledger.ErrRedundant)
	require.ErrorIs(t, p.Add(packet(1, 8), nil), ledger.ErrRedundant)
	require.Error(t, p.Add(packet(1, 1e9), func(*chain.Delivery) error { return errors.New("forged") }))
	require.Equal(t, []*chain.Delivery{evidence(1, 5), packet(1, 9)}, p.Fairest(0))
}

func TestAFloodFromOneLedgerDelaysNoOther(t *testing.T) {
	var p Deliveries
	for height := range uint64(1000) {
		if err := p.Add(evidence(1, height), passes); height >= evidencePerLedger {
			require.ErrorIs(t, err, ErrFull)
		}
	}
	require.NoError(t, p.Add(evidence(2, 7), passes))
	require.NoError(t, p.Add(packet(1, 3), passes))
	require.NoError(t, p.Add(packet(3, 3), passes))
	require.Subset(t, p.Fairest(0)[:4], []*chain.Delivery{evidence(2, 7), packet(1, 3), packet(3, 3)})
}

// waiting returns transactions of as many senders, which all wait for one that may never come.
func waiting(count int) (txs []*chain.Tx) {
	for i := range count {
		tx := txOf(0, i)
		tx.Sender, tx.After = chain.Address(tx.ID[:]), &chain.TxID{}
		txs = append(txs, tx)
	}
	return txs
}

func TestTransactionsThatWaitForAnotherLeaveHalfOfThePool(t *testing.T) {
	p := NewTxs(1000 * minWeight)
	for range 2 {
		for _, tx := range waiting(1000) {
			p.Add(tx, 0)
		}
		require.Equal(t, 250, flood(p, 1))
		require.Equal(t, 750, p.Remove(func(*chain.Tx) bool { return true }))
	}
}

func TestTransactionsThatWaitForAnotherLeaveHalfOfABlock(t *testing.T) {
	idle, ready := waiting(10), []*chain.Tx{txOf(1, 0), txOf(1, 1), txOf(1, 2), txOf(1, 3)}
	require.ElementsMatch(t, slices.Concat(idle[:3], ready[:3]), Fairest(slices.Concat(idle, ready), 6))
	require.ElementsMatch(t, slices.Concat(idle[:5], ready[:1]), Fairest(slices.Concat(idle, ready[:1]), 6))
}
