package chain

import "math"

// noLedger sends the packet that stands for a mark of nonces.
const noLedger LedgerID = math.MaxUint32

// NonceMark returns the delivery by which a block commits to nonces, at most one for each validator. It comes
// last among the deliveries. It has the form of a packet from no ledger, so that older clients still decode the body.
func NonceMark(nonces []Hash) Delivery {
	packet := &Packet{Entries: make([]Bytes, len(nonces))}
	packet.Header.Ledger = noLedger
	for i, nonce := range nonces {
		packet.Entries[i] = nonce[:]
	}
	return Delivery{Packet: packet}
}

// IsNonceMark reports whether the delivery is meant as a NonceMark.
func (d *Delivery) IsNonceMark() bool { return d.Packet != nil && d.Packet.Header.Ledger == noLedger }

// Nonces returns those of a well-formed NonceMark, and none for any other delivery.
func (d *Delivery) Nonces() (nonces []Hash) {
	if !d.IsNonceMark() {
		return nil
	}
	for _, entry := range d.Packet.Entries {
		if len(entry) != len(Hash{}) {
			return nil
		}
		nonces = append(nonces, Hash(entry))
	}
	return nonces
}

// Nonces returns those that the block commits to.
func (b *Body) Nonces() []Hash {
	if len(b.Deliveries) == 0 {
		return nil
	}
	return b.Deliveries[len(b.Deliveries)-1].Nonces()
}
