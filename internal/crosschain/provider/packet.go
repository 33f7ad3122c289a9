package provider

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
	"harbor/light"
)

// lookupsPerBlock bounds the work that one consumer's reports may cause in one block. It is enough
// for a third of the largest set to be proven guilty at once. The rest of a packet waits for the
// next block, and so does its acknowledgement.
const lookupsPerBlock = 192

// sender returns the ledger of a packet, if the provider takes such a packet from it.
func (q *inquiry) sender(packet *chain.Packet) (*ledgers.Record, error) {
	from, err := ledgers.Get(q.c, packet.Header.Ledger)
	if err != nil {
		return nil, err
	}
	if !from.IsRead(q.c.Rules) {
		return nil, fmt.Errorf("ledger %s is %s, so the provider takes nothing from it", from.Name, from.State)
	}
	if q.c.Rules >= chain.GuardedRules && from.State == ledgers.Retired {
		if end := ledgers.EndOf(&q.c.View, from.ID); end != nil && packet.Header.Height > end.Height {
			return nil, fmt.Errorf("%w: %s ended at block %d, and no later one counts", ledger.ErrRedundant, from.Name, end.Height)
		}
	}
	// A successor's first state may hold the same transfers, or the funds from before they were sent.
	if _, transfers := packet.SplitTransfers(); transfers != nil && !from.IsSecured() {
		return nil, fmt.Errorf("ledger %s is retired, so only a successor can send its transfers", from.Name)
	}
	return from, nil
}

// report weighs an entry of an outbox, whose header has the P newest.
func (q *inquiry) report(from *ledgers.Record, report *chain.Report, newest uint64) {
	switch doubleSign, downtime, onset := report.DoubleSign, report.Downtime, report.Onset; {
	case doubleSign != nil && downtime == nil && onset == nil:
		_ = q.doubleSign(doubleSign)
	case downtime != nil && doubleSign == nil && onset == nil && downtime.ProviderHeight <= newest:
		_ = q.downtime(from, downtime)
	case onset != nil && doubleSign == nil && downtime == nil && onset.Window.ProviderHeight <= newest && q.c.Rules >= chain.StrictRules:
		_ = q.onset(from, onset)
	}
}

// packet consumes a consumer's outbox in order, and then takes its acknowledgement. Its transfers
// wait for neither, and neither waits for them.
func (q *inquiry) packet(packet *chain.Packet) error {
	header := &packet.Header
	if header.Ledger == chain.ProviderID {
		return errors.New("the provider takes no packets from itself")
	}
	from, err := q.sender(packet)
	if err != nil {
		return err
	}
	inbox := &from.Inbox
	if inbox.LookupsAt != q.c.Height {
		inbox.Lookups, inbox.LookupsAt = 0, q.c.Height
	}
	// A ledger that has stopped may have more transfers under its last header than one packet holds.
	var batch *transfer.Batch
	if header.Height >= inbox.Height {
		if packet, batch, err = transfer.Unpack(&q.c.View, packet); err != nil {
			return err
		}
	}
	if header.Height <= from.ReadThrough(&q.c.View) && !transfer.IsNews(&q.c.View, batch) || header.Log.Length < inbox.Log.Length {
		return fmt.Errorf("%w: the provider has read %s past its height %d", ledger.ErrRedundant, from.Name, header.Height)
	}
	if inbox.Lookups >= lookupsPerBlock {
		return fmt.Errorf("%w: %s has used its share of this block", ledger.ErrRedundant, from.Name)
	}
	if header.ProviderHeight < inbox.ProviderHeight {
		return fmt.Errorf("the header of %s is signed by an older set than one before it", from.Name)
	}
	signers, err := q.dutySet(from, header.ProviderHeight)
	if err != nil {
		return err
	}
	entries, err := light.Unread(packet, inbox.Log)
	if err != nil {
		return err
	}
	if err := packet.Verify(q.domain(from), signers); err != nil {
		return err
	}

	q.lookups, q.inOutbox = inbox.Lookups, true
	for ; len(entries) > 0 && q.lookups < lookupsPerBlock; entries = entries[1:] {
		// An invalid report is consumed like any other, or it would block those behind it for ever.
		if report, err := codec.DecodeShared[chain.Report](entries[0]); err == nil {
			q.report(from, &report, header.ProviderHeight)
		}
		inbox.Log = inbox.Log.Append(entries[0])
	}
	inbox.Lookups = q.lookups
	if len(entries) == 0 {
		inbox.Height, inbox.ProviderHeight, inbox.Time = header.Height, header.ProviderHeight, header.Time
		from.SetTip(q.c, header)
		// No consumer can be done with stake that it has not yet signed with.
		acknowledged := max(inbox.MaturedThrough, min(header.MaturedThrough, header.ProviderHeight))
		if from.State == ledgers.Running {
			history.NoteAcknowledgement(q.c, inbox.MaturedThrough, acknowledged, q.settings)
		}
		inbox.MaturedThrough = acknowledged
	}
	from.Save(q.c)
	if batch != nil {
		transfer.Route(q.c, batch)
	}
	return nil
}
