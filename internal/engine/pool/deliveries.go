package pool

import (
	"cmp"
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/ledger"
)

// evidencePerLedger keeps a flood from one ledger from taking another's room.
const evidencePerLedger = 64

// ErrFull means that a delivery should be brought again after the next block.
var ErrFull = errors.New("too much evidence from that ledger already waits for a block; send it again shortly")

// Deliveries is a pool of checked packets and evidence. It keeps the newest packet from each
// ledger, and one piece of evidence for each offender and height, so copies cost it nothing.
type Deliveries struct {
	held []*chain.Delivery
}

// A slot is what two deliveries share when one of them is enough.
type slot struct {
	ledger   chain.LedgerID
	evidence bool
	signer   uint16
	height   uint64
}

func slotOf(d *chain.Delivery) slot {
	if d.Packet != nil {
		return slot{ledger: d.Packet.Header.Ledger}
	}
	return slot{d.Evidence.Ledger, true, d.Evidence.First.Signer, d.Evidence.First.Height}
}

// Add puts a delivery in the pool if check passes it. One that is no better than what is held is
// redundant, and is not even checked.
func (p *Deliveries) Add(d *chain.Delivery, check func(*chain.Delivery) error) error {
	if err := d.Check(); err != nil {
		return err
	}
	own, replaces, neighbours := slotOf(d), -1, 0
	for i, held := range p.held {
		switch other := slotOf(held); {
		case other == own && (own.evidence || d.Packet.Header.Height <= held.Packet.Header.Height):
			return ledger.ErrRedundant
		case other == own:
			replaces = i
		case other.ledger == own.ledger:
			neighbours++
		}
	}
	if own.evidence && neighbours >= evidencePerLedger {
		return ErrFull
	}
	if err := check(d); err != nil {
		return err
	}
	if replaces >= 0 {
		p.held[replaces] = d
	} else {
		p.held = append(p.held, d)
	}
	return nil
}

// Keep drops the deliveries that no longer pass check.
func (p *Deliveries) Keep(check func(*chain.Delivery) error) {
	p.held = slices.DeleteFunc(p.held, func(d *chain.Delivery) bool { return check(d) != nil })
}

// Len returns the number of deliveries.
func (p *Deliveries) Len() int { return len(p.held) }

// HasPacket reports whether the pool holds a packet.
func (p *Deliveries) HasPacket() bool {
	return slices.ContainsFunc(p.held, func(d *chain.Delivery) bool { return d.Packet != nil })
}

// Fairest returns a block's worth, with the ledgers taking turns. Which ledger goes first changes
// with the height, since large packets can fill the room. Packets come right after each
// ledger's first piece of evidence, so that no flood of evidence keeps them out.
func (p *Deliveries) Fairest(height uint64) []*chain.Delivery {
	turns, taken := map[*chain.Delivery]int{}, map[chain.LedgerID]int{}
	for _, d := range p.held {
		if d.Evidence != nil {
			turns[d] = 2 * taken[d.Evidence.Ledger]
			taken[d.Evidence.Ledger]++
		} else {
			turns[d] = 1
		}
	}
	place := func(d *chain.Delivery) uint64 { return (uint64(slotOf(d).ledger) + height) % chain.MaxLedgers }
	ordered := slices.Clone(p.held)
	slices.SortStableFunc(ordered, func(a, b *chain.Delivery) int {
		return cmp.Or(cmp.Compare(turns[a], turns[b]), cmp.Compare(place(a), place(b)))
	})
	return ordered[:min(len(ordered), chain.MaxBlockDeliveries)]
}
