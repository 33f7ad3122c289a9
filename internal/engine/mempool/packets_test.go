package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
)

func proving(height uint64, bytes int) *chain.Delivery {
	d := packet(1, height)
	if bytes > 0 {
		d.Packet.Entries = []chain.Bytes{make([]byte, bytes)}
	}
	return d
}

func TestNoNewerPacketPushesOutOneWithMoreTransfers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p Deliveries
		var newest uint64
		var most int
		for range rapid.IntRange(1, 12).Draw(t, "packets") {
			height, bytes := rapid.Uint64Range(1, 6).Draw(t, "height"), rapid.IntRange(0, 5).Draw(t, "bytes")
			_ = p.Add(proving(height, bytes))
			newest, most = max(newest, height), max(most, bytes)
			block := p.Fairest(0)
			require.LessOrEqual(t, len(block), 2)
			require.Equal(t, most, proofBytes(block[0].Packet))
			require.Equal(t, newest, block[len(block)-1].Packet.Header.Height)
			if len(block) == 2 {
				require.Less(t, block[0].Packet.Header.Height, newest)
				require.Less(t, proofBytes(block[1].Packet), most)
			}
		}
	})
}

func TestTransfersStayPooledWhenABlockTakesTheirHeaderWithoutThem(t *testing.T) {
	var p Deliveries
	require.NoError(t, p.Add(proving(9, 5)))
	p.RemoveSaved([]chain.Delivery{*proving(9, 0)})
	require.Equal(t, 1, p.Len())
	p.RemoveSaved([]chain.Delivery{*proving(9, 5)})
	require.Zero(t, p.Len())
}
