package mempool

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/ledger"
)

// evidencePerLedger keeps a flood from one ledger from taking another's room, and evidencePerSigner
// does so for one key, whose evidence counts for every height.
const evidencePerLedger, evidencePerSigner = 64, 16

// ErrFull means that a delivery should be brought again after the next block.
var ErrFull = errors.New("too much evidence from that ledger already waits for a block; send it again shortly")

// ErrHeld is ledger.ErrRedundant for a copy of evidence that still waits for a block.
var ErrHeld = fmt.Errorf("the pool holds that evidence: %w", ledger.ErrRedundant)

// Deliveries is a pool of checked packets and evidence. It keeps at most two packets from each
// ledger (packets.go), and one piece of evidence for each offender and height, so copies cost it nothing.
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

// Wants tells whether a delivery is worth trying. One that is no better than what is held is redundant.
func (p *Deliveries) Wants(d *chain.Delivery) error {
	if err := d.Check(); err != nil {
		return err
	}
	if d.Packet != nil {
		return p.wantsPacket(d.Packet)
	}
	_, err := p.placeFor(d)
	return err
}

// placeFor returns the index of the evidence that d would replace, or -1 if it would be added.
func (p *Deliveries) placeFor(d *chain.Delivery) (int, error) {
	own, neighbours, bySigner := slotOf(d), 0, map[uint16][]int{}
	for i, held := range p.held {
		switch other := slotOf(held); {
		case other == own:
			return -1, ErrHeld
		case other.ledger == own.ledger:
			if neighbours++; other.evidence {
				bySigner[other.signer] = append(bySigner[other.signer], i)
			}
		}
	}
	if neighbours < evidencePerLedger && len(bySigner[own.signer]) < evidencePerSigner {
		return -1, nil
	}
	return p.displaced(own, bySigner)
}

// displaced makes room where an offender has filled it with its own evidence. The newest piece gives way, of
// a signer that has more than its share or else of the same one. So the offender can keep a piece out only with
// older heights, and runs out of those long before that piece is too old.
func (p *Deliveries) displaced(own slot, bySigner map[uint16][]int) (int, error) {
	rivals, isFair := bySigner[own.signer], true
	for _, signer := range slices.Sorted(maps.Keys(bySigner)) {
		if held := bySigner[signer]; len(held) > max(len(rivals), len(bySigner[own.signer])+1) {
			rivals, isFair = held, false
		}
	}
	if len(rivals) == 0 {
		return -1, ErrFull
	}
	newest := slices.MaxFunc(rivals, func(a, b int) int { return cmp.Compare(slotOf(p.held[a]).height, slotOf(p.held[b]).height) })
	if isFair && slotOf(p.held[newest]).height < own.height {
		return -1, ErrFull
	}
	return newest, nil
}

// Add puts a delivery that has been tried in the pool, if the pool still wants it.
func (p *Deliveries) Add(d *chain.Delivery) error {
	if err := d.Check(); err != nil {
		return err
	}
	if d.Packet != nil {
		return p.addPacket(d)
	}
	at, err := p.placeFor(d)
	if err != nil {
		return err
	}
	if at >= 0 {
		p.held[at] = d
	} else {
		p.held = append(p.held, d)
	}
	return nil
}

// Remove drops a delivery, if it is still held.
func (p *Deliveries) Remove(d *chain.Delivery) {
	p.held = slices.DeleteFunc(p.held, func(held *chain.Delivery) bool { return held == d })
}

// RemoveSaved drops the deliveries that are no better than one that a block holds.
func (p *Deliveries) RemoveSaved(saved []chain.Delivery) {
	for i := range saved {
		d := &saved[i]
		p.held = slices.DeleteFunc(p.held, func(held *chain.Delivery) bool {
			return slotOf(held) == slotOf(d) && (d.Packet == nil || isSpent(held.Packet, d.Packet))
		})
	}
}

// All returns the deliveries.
func (p *Deliveries) All() []*chain.Delivery { return slices.Clone(p.held) }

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
