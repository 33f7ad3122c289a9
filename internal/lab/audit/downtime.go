package audit

import "harbor/chain"

// A term is the provider heights from one unjailing up to the next. Under version 4 of the rules its outages
// keep their penalty after it has ended.
type term struct{ from, until uint64 }

func (v *validator) unjail(height uint64, rules uint32) {
	if rules >= chain.StrictRules {
		v.served = append(v.served, term{v.unjailedAt, height})
	}
	v.jailed, v.unjailedAt = false, height
}

// termOf returns the end of the term that holds two provider heights, which is 0 for the present one.
func (v *validator) termOf(first, last uint64) (until uint64, found bool) {
	for _, t := range v.served {
		if t.from <= first && last < t.until {
			return t.until, true
		}
	}
	return 0, first >= v.unjailedAt
}

// offerDowntime keeps what a window proves of the stake after one provider block.
func (in *inbox) offerDowntime(b *block, ledger chain.LedgerID, report *chain.Downtime, providerHeight uint64, binding bool) {
	v := in.book.validators[report.Validator]
	if v == nil {
		return
	}
	until, found := v.termOf(report.FirstProviderHeight, report.ProviderHeight)
	if p := in.timeline.downtime(ledger, report, providerHeight); found && p != nil {
		p.until = until
		in.offer(b, p, nil, binding)
	}
}

// offerOnset keeps the earliest stake of an outage that was liable. Where a penalty may have held the horizon, that can be one of several.
func (in *inbox) offerOnset(b *block, ledger chain.LedgerID, report *chain.Downtime, onset uint64, binding bool) {
	for first := max(onset, in.book.horizon); b.rules >= chain.StrictRules && first < report.ProviderHeight; first++ {
		isLast := !in.mayHaveLapsed(b, first)
		binding = binding && isLast
		if in.offerDowntime(b, ledger, report, first, binding); isLast {
			return
		}
	}
}

// mayHaveLapsed reports whether only a penalty can have kept the horizon from passing a height.
func (in *inbox) mayHaveLapsed(b *block, height uint64) bool {
	t := in.timeline
	for _, c := range t.consumers {
		if c.isSecured(b.Height-1) && c.acknowledged <= height {
			return false
		}
	}
	next, err := t.at(height + 1)
	return err == nil && t.newest().time.Since(next.time) >= next.settings.UnbondingPeriod
}
