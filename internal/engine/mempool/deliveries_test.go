package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
)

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

func TestCopiesAndOlderPacketsAreNotEvenTried(t *testing.T) {
	var p Deliveries
	for _, d := range []*chain.Delivery{evidence(1, 5), packet(1, 8), packet(1, 9)} {
		require.NoError(t, p.Add(d))
	}
	require.ErrorIs(t, p.Wants(evidence(1, 5)), ledger.ErrRedundant)
	require.ErrorIs(t, p.Wants(packet(1, 8)), ledger.ErrRedundant)
	require.ErrorIs(t, p.Add(packet(1, 8)), ledger.ErrRedundant, "a newer one came while it was being tried")
	require.Error(t, p.Wants(&chain.Delivery{}))
	require.NoError(t, p.Wants(packet(1, 1e9)))
	require.Equal(t, []*chain.Delivery{evidence(1, 5), packet(1, 9)}, p.Fairest(0))
}

func TestABlockRemovesOnlyWhatIsNoBetterThanItsOwn(t *testing.T) {
	var p Deliveries
	for _, d := range []*chain.Delivery{evidence(1, 5), evidence(1, 6), packet(1, 9), packet(2, 9)} {
		require.NoError(t, p.Add(d))
	}
	p.RemoveSaved([]chain.Delivery{*evidence(1, 5), *packet(1, 8), *packet(2, 9)})
	p.Remove(packet(1, 9)) // The end of an equal one's trial must not take this one.
	require.Equal(t, []*chain.Delivery{evidence(1, 6), packet(1, 9)}, p.All())
}

func TestAFloodFromOneLedgerDelaysNoOther(t *testing.T) {
	var p Deliveries
	for height := range uint64(1000) {
		d := evidence(1, height)
		d.Evidence.First.Signer = uint16(height)
		if err := p.Add(d); height >= evidencePerLedger {
			require.ErrorIs(t, err, ErrFull)
		}
	}
	require.NoError(t, p.Add(evidence(2, 7)))
	require.NoError(t, p.Add(packet(1, 3)))
	require.NoError(t, p.Add(packet(3, 3)))
	require.Subset(t, p.Fairest(0)[:4], []*chain.Delivery{evidence(2, 7), packet(1, 3), packet(3, 3)})
}

func TestOneKeysHeightsKeepOutNoEvidenceAgainstAnother(t *testing.T) {
	var p Deliveries
	for height := range uint64(evidencePerSigner) {
		require.NoError(t, p.Add(evidence(1, height)))
	}
	require.ErrorIs(t, p.Add(evidence(1, 99)), ErrFull)
	other := evidence(1, 99)
	other.Evidence.First.Signer = 1
	require.NoError(t, p.Add(other))
}

// The offender refills the pool as each block ends, and has been in as many seats as it likes.
func TestAnOffendersLaterHeightsDoNotKeepOutTheOneThatItFears(t *testing.T) {
	for _, seats := range []uint64{1, 4, 20} {
		for _, fearedSeat := range []uint16{0, 99} {
			var p Deliveries
			feared := evidence(1, 500)
			feared.Evidence.First.Signer = fearedSeat
			var taken []*chain.Delivery
			for block, height := uint64(0), uint64(1000); block < 5; block++ {
				for range 200 {
					decoy := evidence(1, height)
					decoy.Evidence.First.Signer, height = uint16(height%seats), height+1
					_ = p.Add(decoy)
				}
				_ = p.Add(feared)
				require.LessOrEqual(t, p.Len(), evidencePerLedger)
				for _, d := range p.Fairest(block)[:evidencePerSigner] {
					p.Remove(d)
					taken = append(taken, d)
				}
			}
			require.Contains(t, taken, feared, "%d seats", seats)
		}
	}
}

func TestAPacketWithoutTransfersDoesNotKeepOutOneWithThem(t *testing.T) {
	var p Deliveries
	laden := packet(1, 9)
	laden.Packet.Entries = []chain.Bytes{[]byte("a proof")}
	require.NoError(t, p.Add(packet(1, 9)))
	require.NoError(t, p.Add(laden))
	require.ErrorIs(t, p.Wants(packet(1, 9)), ledger.ErrRedundant)
	require.Equal(t, []*chain.Delivery{laden}, p.All())
}
