package audit

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/stakemodel"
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
		if b.Height > 1 && (slices.ContainsFunc(claim.Stages(), isOpen) || slices.Contains(b.ownEvents(), recorded) || n.mayExcuseOwn(b, claim.Validator)) {
			report := chain.Downtime{Validator: claim.Validator, Height: b.Height - 1, ProviderHeight: b.Height - 2}
			if openings := n.ownOpenings(b, &report); n.attendance.confirm(&report, openings, b.rules) == nil {
				n.offerOwn(b, report, openings, slices.Contains(b.ownEvents(), recorded))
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

// mayExcuseOwn reports whether a banned validator still had a seat in the block before. A window that ended there
// and was excused leaves no event, and yet it joins a later penalty.
func (n *innocence) mayExcuseOwn(b *block, validator string) bool {
	v := n.inbox.book.validators[validator]
	return b.rules >= chain.StrictRules && v != nil && v.banned && n.inbox.timeline.isSeated(validator, b.Height-2)
}

// ownOpenings returns the blocks at which a window of the provider's own may have opened.
func (n *innocence) ownOpenings(b *block, report *chain.Downtime) []uint64 {
	t, a := n.inbox.timeline, n.attendance
	if b.rules < chain.StrictRules {
		// Only a window's end was charged, and the first rules kept no launch_grace across a vote.
		return a.openings(report)
	}
	v := n.inbox.book.validators[report.Validator]
	back, isBack := t.lateReturn(v)
	return a.narrow(report, func(height uint64) (duty stakemodel.Duty) {
		grace := t.longest(1, height, func(s *chain.Settings) chain.Duration { return s.LaunchGrace })
		duty.Seated, duty.Attended = a.deed(report.Validator, height)
		duty.Excused = t.moments[height].time < t.moments[0].time.Add(grace) || !duty.Seated && a.records[height-1].rules < chain.FairRules
		duty.Unjailed = isBack && back+1 == height || slices.ContainsFunc(v.served, func(s term) bool { return s.until+1 == height })
		duty.Window = t.moments[height].settings.DowntimeWindow
		return duty
	})
}

// offerOwn keeps what a window of the provider's own blocks proves. If the provider has recorded its end, on no
// consumer's word, and it can have opened at only one block, then the provider had to weigh all of it.
func (n *innocence) offerOwn(b *block, report chain.Downtime, openings []uint64, isRecorded bool) {
	isRelayed := slices.ContainsFunc(n.inbox.proofs[charge{validator: report.Validator, offence: provider.OffenceDowntime}], func(p *proof) bool {
		return p.ledger != chain.ProviderID && p.providerHeight == report.ProviderHeight
	})
	binding := b.rules >= chain.StrictRules && isRecorded && !isRelayed && len(openings) == 1
	for _, opening := range openings {
		report.FirstProviderHeight = opening - 1
		n.inbox.offerDowntime(b, chain.ProviderID, &report, report.ProviderHeight, binding)
		if onset := n.attendance.onset(&report, opening); onset != nil {
			n.inbox.offerOnset(b, chain.ProviderID, &report, *onset, binding)
		}
	}
}
