package mempool

import (
	"slices"

	"harbor/chain"
	"harbor/internal/ledger"
)

// Anyone can bring a true packet that leaves its transfers out. So a pool keeps the newest packet of a ledger,
// and before it an older one if that proves more. A block takes them in that order.

// proofBytes stands for a packet's transfers, since the pool's packets are trimmed to what the ledger would read.
func proofBytes(packet *chain.Packet) int {
	_, proof := packet.SplitTransfers()
	return len(proof)
}

// supersedes reports whether a packet leaves another with nothing to add.
func supersedes(packet, other *chain.Packet) bool {
	return packet.Header.Height >= other.Header.Height && proofBytes(packet) >= proofBytes(other)
}

// isSpent reports whether a packet is of no use after a block that holds another.
func isSpent(packet, saved *chain.Packet) bool {
	return packet.Header.Height < saved.Header.Height || supersedes(saved, packet)
}

// packetsOf returns those of a ledger, oldest first.
func (p *Deliveries) packetsOf(from chain.LedgerID) (found []*chain.Delivery) {
	for _, held := range p.held {
		if slotOf(held) == (slot{ledger: from}) {
			found = append(found, held)
		}
	}
	return found
}

func (p *Deliveries) wantsPacket(packet *chain.Packet) error {
	held := p.packetsOf(packet.Header.Ledger)
	isBetween := len(held) == 2 && packet.Header.Height < held[1].Packet.Header.Height && proofBytes(packet) < proofBytes(held[0].Packet)
	if isBetween || slices.ContainsFunc(held, func(d *chain.Delivery) bool { return supersedes(d.Packet, packet) }) {
		return ledger.ErrRedundant
	}
	return nil
}

func (p *Deliveries) addPacket(d *chain.Delivery) error {
	if err := p.wantsPacket(d.Packet); err != nil {
		return err
	}
	oldest, newest := d, d
	for _, held := range p.packetsOf(d.Packet.Header.Ledger) {
		if p.Remove(held); supersedes(d.Packet, held.Packet) {
			continue
		}
		if held.Packet.Header.Height < oldest.Packet.Header.Height {
			oldest = held
		}
		if held.Packet.Header.Height > newest.Packet.Header.Height {
			newest = held
		}
	}
	p.held = append(p.held, slices.Compact([]*chain.Delivery{oldest, newest})...)
	return nil
}
