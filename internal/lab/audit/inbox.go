package audit

import (
	"fmt"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
)

// shortOutbox is how many reports of one consumer the provider must weigh in the block that brings them.
const shortOutbox = 32

// inbox reads what relays brought the provider: it checks each consumer's packet, notes its
// acknowledgement, and gathers every proof of an offence that is in time.
type inbox struct {
	counter
	timeline *timeline
	book     *book
	proofs   map[charge][]*proof
	// backlog holds the consumers whose outbox the provider may not have caught up with.
	backlog map[chain.LedgerID]bool
}

func (in *inbox) check(b *block) error {
	reports := map[chain.LedgerID]int{}
	for _, delivery := range b.deliveries {
		if delivery.Evidence != nil {
			in.offer(b, in.timeline.doubleSign(b, delivery.Evidence), delivery.Evidence.Anchor, true)
		} else if err := in.read(b, delivery.Packet, reports); err != nil {
			return fmt.Errorf("the packet of ledger %d's block %d: %w", delivery.Packet.Header.Ledger, delivery.Packet.Header.Height, err)
		}
	}
	return nil
}

func (in *inbox) read(b *block, packet *chain.Packet, reports map[chain.LedgerID]int) error {
	header := &packet.Header
	from := in.timeline.consumers[header.Ledger]
	if from == nil || header.Network != b.Network || from.launched >= b.Height {
		return fmt.Errorf("ledger %d is no consumer", header.Ledger)
	}
	if !from.isSecured(b.Height - 1) {
		if _, transfers := packet.SplitTransfers(); b.rules < chain.StrictRules || transfers != nil || header.ProviderHeight < in.book.horizon {
			return fmt.Errorf("ledger %d is retired, so only liable signers speak for it, from version 4 of the rules, and of no transfer", header.Ledger)
		}
	}
	if _, err := in.timeline.certified(&packet.CertifiedHeader); err != nil {
		return err
	}
	in.checked++
	from.headers[header.Height] = header.Hash()
	if header.Log.Length < from.outbox.Length {
		// It is older than a long packet that the provider has read only in part.
		return nil
	}
	entries, err := unread(packet, from.outbox)
	if err != nil {
		return err
	}
	if packet.After == from.outbox && reports[header.Ledger] == 0 {
		delete(in.backlog, header.Ledger)
	}
	if reports[header.Ledger] += len(entries); reports[header.Ledger] > shortOutbox {
		in.backlog[header.Ledger] = true
	}
	for _, entry := range entries {
		if report, err := codec.Decode[chain.Report](entry); err != nil {
			continue
		} else if err := in.weigh(b, header.Ledger, &report); err != nil {
			return err
		}
	}
	in.timeline.noteHalt(b, from, header.MaturedThrough)
	from.outbox, from.acknowledged = header.Log, max(from.acknowledged, header.MaturedThrough)
	return nil
}

func (in *inbox) weigh(b *block, ledger chain.LedgerID, report *chain.Report) error {
	from, binding := in.timeline.consumers[ledger], !in.backlog[ledger]
	isPastGrace := func(window *chain.Downtime) bool {
		grace := in.timeline.longest(from.launched+1, b.Height-1, func(s *chain.Settings) chain.Duration { return s.LaunchGrace })
		return window.FirstTime >= in.timeline.moments[from.launched].time.Add(grace)
	}
	switch downtime, onset := report.Downtime, report.Onset; {
	case onset != nil:
		last := len(from.downtimes) - 1
		if report.DoubleSign != nil || downtime != nil || last < 0 || from.downtimes[last] != (outage{Downtime: onset.Window}) {
			return fmt.Errorf("the onset of an outage of %s follows no report of it", onset.Window.Validator)
		}
		if from.downtimes[last].onset = &onset.ProviderHeight; isPastGrace(&onset.Window) {
			in.offerOnset(b, ledger, &onset.Window, onset.ProviderHeight, binding)
		}
	case report.DoubleSign != nil && downtime == nil:
		in.offer(b, in.timeline.doubleSign(b, report.DoubleSign), report.DoubleSign.Anchor, binding)
	case report.DoubleSign == nil && downtime != nil:
		if from.downtimes = append(from.downtimes, outage{Downtime: *downtime}); isPastGrace(downtime) {
			in.offerDowntime(b, ledger, downtime, downtime.ProviderHeight, binding)
		}
	}
	return nil
}

// offer keeps a proof if every set that it needs is at or above the horizon.
func (in *inbox) offer(b *block, p *proof, anchor *chain.CertifiedHeader, binding bool) {
	if p == nil || p.providerHeight < in.book.horizon || anchor != nil && anchor.Header.ProviderHeight < in.book.horizon {
		return
	}
	p.offered, p.rules, p.binding = b.Height, b.rules, binding
	in.proofs[p.charge] = append(in.proofs[p.charge], p)
	if p.offence == provider.OffenceDoubleSign {
		in.book.validators[p.validator].doubleSigned[p.providerHeight] = true
	}
}
