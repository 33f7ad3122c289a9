package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
)

func TestFloodsOfTransfersKeepNoPacketOutOfABlockAndTakeTurns(t *testing.T) {
	const light = 7
	var p Deliveries
	for id := chain.LedgerID(1); id < chain.MaxLedgers; id++ {
		packet := &chain.Packet{Entries: []chain.Bytes{make([]byte, 400<<10)}}
		if packet.Header.Ledger, packet.Header.Height = id, 1; id == light {
			packet.Entries[0] = make([]byte, 20<<10)
		}
		require.NoError(t, p.Add(&chain.Delivery{Packet: packet}))
	}
	carried := map[chain.LedgerID]int{}
	for height := range uint64(30) {
		block, size := ShedProofs(p.Fairest(height), height), 0
		require.Len(t, block, chain.MaxLedgers-1)
		for _, d := range block {
			size += len(codec.Encode(d))
			carried[d.Packet.Header.Ledger] += len(d.Packet.Entries)
		}
		require.LessOrEqual(t, size, chain.MaxBlockDeliveryBytes)
	}
	for id, blocks := range carried {
		require.Equal(t, map[bool]int{true: 30, false: 5}[id == light], blocks, "ledger %d", id)
	}
}
