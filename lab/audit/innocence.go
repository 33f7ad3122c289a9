package audit

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/provider"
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
			in.offer(b, in.timeline.doubleSign(b.Network, delivery.Evidence), delivery.Evidence.Anchor, true)
		} else if err := in.read(b, delivery.Packet, reports); err != nil {
			return fmt.Errorf("the packet of ledger %d's block %d: %w", delivery.Packet.Header.Ledger, delivery.Packet.Header.Height, err)
		}
	}
	return nil
}

func (in *inbox) read(b *block, packet *chain.Packet, reports map[chain.LedgerID]int) error {
	header := &packet.Header
	from := in.timeline.consumers[header.Ledger]
	if from == nil || header.Network != b.Network || !from.isSecured(b.Height-1) {
		return fmt.Errorf("ledger %d is no consumer", header.Ledger)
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
		if report, err := codec.Decode[chain.Report](entry); err == nil {
			in.weigh(b, header.Ledger, &report)
		}
	}
	from.outbox, from.acknowledged = header.Log, max(from.acknowledged, header.MaturedThrough)
	return nil
}

func (in *inbox) weigh(b *block, ledger chain.LedgerID, report *chain.Report) {
	from, binding := in.timeline.consumers[ledger], !in.backlog[ledger]
	switch downtime := report.Downtime; {
	case report.DoubleSign != nil && downtime == nil:
		in.offer(b, in.timeline.doubleSign(b.Network, report.DoubleSign), report.DoubleSign.Anchor, binding)
	case report.DoubleSign == nil && downtime != nil:
		from.downtimes = append(from.downtimes, *downtime)
		graceEnd := in.timeline.moments[from.launched].time.Add(in.timeline.newest().settings.LaunchGrace)
		if v := in.book.validators[downtime.Validator]; v != nil && downtime.FirstProviderHeight >= v.unjailedAt && downtime.FirstTime >= graceEnd {
			in.offer(b, in.timeline.downtime(ledger, downtime), nil, binding)
		}
	}
}

// offer keeps a proof if every set that it needs is at or above the horizon.
func (in *inbox) offer(b *block, p *proof, anchor *chain.CertifiedHeader, binding bool) {
	if p == nil || p.providerHeight < in.book.horizon || anchor != nil && anchor.Header.ProviderHeight < in.book.horizon {
		return
	}
	p.offered, p.binding = b.Height, binding
	in.proofs[p.charge] = append(in.proofs[p.charge], p)
}

// innocence checks that a validator is banned or jailed only on a proof of an offence, and that a
// slash is charged on one. It enters bans and jailings in the book.
type innocence struct {
	counter
	inbox      *inbox
	attendance *attendance
	// claims are the provider's own records of its penalties.
	claims []provider.Penalty
}

func (n *innocence) check(b *block) error {
	timeline, book := n.inbox.timeline, n.inbox.book
	for _, claim := range n.claims {
		if claim.Offence != provider.OffenceDowntime {
			continue
		}
		// The provider judges its own attendance without a report, in the block after the window.
		if claim.BanHeight <= b.Height && b.Height <= claim.SlashHeight && b.Height > 1 {
			report := chain.Downtime{Validator: claim.Validator, Height: b.Height - 1, ProviderHeight: b.Height - 2}
			if n.attendance.confirm(&report) == nil {
				n.inbox.offer(b, timeline.downtime(chain.ProviderID, &report), nil, false)
			}
		}
	}
	proven := map[string]string{}
	for _, event := range b.ownEvents() {
		switch v := book.validators[event.Subject]; event.Kind {
		case provider.OffenceDoubleSign, provider.OffenceDowntime:
			if len(n.inbox.proofs[charge{event.Subject, event.Kind}]) == 0 {
				return fmt.Errorf("%s is punished for %s, which nothing in the provider's blocks proves", event.Subject, event.Kind)
			}
			proven[event.Subject] = event.Kind
			n.checked++
		case provider.EventBan, provider.EventJail:
			due := provider.EventBan
			if proven[event.Subject] == provider.OffenceDowntime && timeline.newest().settings.DowntimeOutcome == chain.OutcomeJail {
				due = provider.EventJail
			}
			if proven[event.Subject] == "" || event.Kind != due {
				return fmt.Errorf("%s got a %s that no offence of this block calls for", event.Subject, event.Kind)
			}
			v.banned, v.jailed = v.banned || due == provider.EventBan, v.jailed || due == provider.EventJail
		}
	}
	return nil
}

// attendance remembers who signed each block of a ledger, and checks the reports of downtime that
// the provider took from it.
type attendance struct {
	counter
	timeline *timeline
	reports  []chain.Downtime
	// records has one for each height from 1. The newest has no signers until its child is seen.
	records []attended
}

type attended struct {
	providerHeight uint64
	signers        chain.Certificate
}

func (a *attendance) check(b *block) error {
	if b.Height > 1 {
		a.records[b.Height-2].signers.Signers = slices.Clone(b.attendance.Signers)
	}
	a.records = append(a.records, attended{providerHeight: b.ProviderHeight})
	for i := range a.reports {
		if report := &a.reports[i]; report.Height+1 == b.Height {
			if err := a.confirm(report); err != nil {
				return fmt.Errorf("%s was reported as down, but %w", report.Validator, err)
			}
		}
	}
	return nil
}

// confirm checks that a validator was in the set for a whole window, and attended under 5% of it.
func (a *attendance) confirm(report *chain.Downtime) error {
	if a.records[report.Height-1].providerHeight != report.ProviderHeight {
		return fmt.Errorf("block %d was not signed by the stake of provider block %d", report.Height, report.ProviderHeight)
	}
	window := a.timeline.moments[a.records[report.Height].providerHeight].settings.DowntimeWindow
	if window > report.Height {
		return fmt.Errorf("a window of %d blocks does not fit in %d", window, report.Height)
	}
	var present uint64
	for _, record := range a.records[report.Height-window : report.Height] {
		index, seated := a.timeline.moments[record.providerHeight].set.ByName(report.Validator)
		if !seated {
			return fmt.Errorf("it was not in the set for all of the %d blocks up to %d", window, report.Height)
		}
		if record.signers.Has(index) {
			present++
		}
	}
	if 100*present >= 5*window {
		return fmt.Errorf("it attended %d of the %d blocks up to %d", present, window, report.Height)
	}
	return nil
}
