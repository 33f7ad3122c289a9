package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
)

// updateCheck follows stake to the provider's set, and that set through the log to each consumer.
type updateCheck struct {
	*world
	// read is how many updates each consumer has applied.
	read []uint64
}

func (u *updateCheck) check(b *block) error {
	if b.ledger.isProvider() {
		return u.checkElection(b)
	}
	header, source, read := &b.Header, u.provider(), &u.read[b.ledger.genesis.Ledger]
	p := b.parent().Header.NextProviderHeight
	if header.ProviderHeight != p {
		return fmt.Errorf("it names P %d, and its parent %d", header.ProviderHeight, p)
	}
	for _, packet := range b.packets() {
		if err := source.checkPacket(packet, *read); err != nil {
			return err
		}
		*read = packet.Header.Log.Length
		if header.Time.Since(packet.Header.Time) <= u.plan.settings.TrustPeriod {
			p = packet.Header.Height
		}
	}
	if header.NextProviderHeight != p || p < header.ProviderHeight || b.next.Hash() != source.blocks[p].next.Hash() {
		return fmt.Errorf("it hands over to P %d with %v, but its packets lead from P %d to %d with %v",
			header.NextProviderHeight, roster{b.next}, header.ProviderHeight, p, roster{source.blocks[p].next})
	}
	return nil
}

func (b *block) packets() (packets []*chain.Packet) {
	for _, delivery := range b.body.Relayed() {
		if delivery.Packet != nil {
			packets = append(packets, delivery.Packet)
		}
	}
	return packets
}

// checkPacket demands a true header of this ledger, and every entry from a reader's place up to it.
func (c *chronicle) checkPacket(packet *chain.Packet, read uint64) error {
	packet, _ = packet.SplitTransfers()
	start, end := packet.After.Length, packet.Header.Log.Length
	switch height := packet.Header.Height; {
	case height > c.height() || packet.Header != c.blocks[height].Header:
		return fmt.Errorf("it took a header that %v never made final", c)
	case start > read || end < read:
		return fmt.Errorf("it had read %d entries of %v, and took a packet that goes from %d to %d", read, c, start, end)
	case !slices.EqualFunc(packet.Entries, c.entries[start:end], func(a, b chain.Bytes) bool { return bytes.Equal(a, b) }):
		return fmt.Errorf("it took a packet whose entries are not those from %d to %d of %v", start, end, c)
	}
	return nil
}

func (u *updateCheck) checkElection(b *block) error {
	if err := u.stake.Elect(b.next); err != nil {
		return fmt.Errorf("its set is %v: %w", roster{b.next}, err)
	}
	if b.next.Hash() != b.signers.Hash() && b.Header.Log.Length != b.parent().Header.Log.Length+1 {
		return errors.New("it changed the set without exactly one update")
	}
	return nil
}

func (w *world) checkLease(b *block) error {
	if b.ledger.isProvider() {
		return nil
	}
	end := w.provider().blocks[b.Header.ProviderHeight].Header.Time.Add(w.plan.settings.TrustPeriod)
	if b.Header.Time <= end {
		return nil
	}
	w.reach("hand-over after a halt")
	if len(b.txs) > 0 || len(b.packets()) == 0 {
		return fmt.Errorf("it is %v past the lease, and holds %d transactions and %d packets", b.Header.Time.Since(end), len(b.txs), len(b.packets()))
	}
	return nil
}
