package mempool

import (
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// ShedProofs takes the transfers out of as many packets as it must for a block to hold all the deliveries,
// so that none keeps out another ledger's evidence or acknowledgement. A proof within an equal share of the
// room stays. The larger ones take turns by height, and relays bring the others again.
func ShedProofs(deliveries []*chain.Delivery, height uint64) []*chain.Delivery {
	room, proofs, carriers := chain.MaxBlockDeliveryBytes, make([]int, len(deliveries)), 0
	for i, d := range deliveries {
		if d.Packet != nil {
			if _, proof := d.Packet.SplitTransfers(); proof != nil {
				proofs[i] = len(proof)
				carriers++
			}
		}
	}
	if carriers < 2 {
		return deliveries
	}
	for i, d := range deliveries {
		room -= len(codec.Encode(d)) - proofs[i]
	}
	var large []int
	share := max(room, 0) / carriers
	for i, size := range proofs {
		if size > share {
			large = append(large, i)
		} else {
			room -= size
		}
	}
	slices.SortFunc(large, func(a, b int) int {
		return int(deliveries[a].Packet.Header.Ledger) - int(deliveries[b].Packet.Header.Ledger)
	})
	for turn := range large {
		i := large[(height+uint64(turn))%uint64(len(large))]
		if proofs[i] <= room {
			room -= proofs[i]
			continue
		}
		log, _ := deliveries[i].Packet.SplitTransfers()
		deliveries[i] = &chain.Delivery{Packet: log}
	}
	return deliveries
}
