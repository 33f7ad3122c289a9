package audit

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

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
		isOpen := func(s provider.PenaltyStage) bool {
			return s.SlashHeight-slashDelay <= b.Height && b.Height <= s.SlashHeight
		}
		recorded := chain.Event{Kind: provider.EventProven, Subject: fmt.Sprintf("%s/%s/%d", claim.Validator, claim.Offence, b.Height-2)}
		if b.Height > 1 && (slices.ContainsFunc(claim.Stages(), isOpen) || slices.Contains(b.ownEvents(), recorded)) {
			report := chain.Downtime{Validator: claim.Validator, Height: b.Height - 1, ProviderHeight: b.Height - 2}
			if n.attendance.confirm(&report, b.rules) == nil {
				for _, opening := range n.attendance.openings(&report) {
					report.FirstProviderHeight = opening - 1
					n.inbox.offerDowntime(b, chain.ProviderID, &report, false)
				}
			}
		}
	}
	proven := map[string]string{}
	for _, event := range b.ownEvents() {
		switch v := book.validators[event.Subject]; event.Kind {
		case provider.OffenceDoubleSign, provider.OffenceDowntime:
			if len(n.inbox.proofs[charge{validator: event.Subject, offence: event.Kind}]) == 0 {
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
