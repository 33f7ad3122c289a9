package audit

import (
	"fmt"
	"slices"

	"harbor/chain"
)

// A term is the provider heights from one unjailing up to the next. Under version 4 of the rules its outages
// keep their penalty after it has ended.
type term struct{ from, until uint64 }

func (v *validator) unjail(height uint64, rules uint32) {
	if rules >= chain.StrictRules {
		v.served = append(v.served, term{v.unjailedAt, height})
	} else {
		v.unjailedEarly = height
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

// confirmTerm refuses a window that a consumer kept though the provider had to tell it of an unjailing. Such a window counts
// for nothing, and hides the start of a new outage.
func (a *attendance) confirmTerm(report *chain.Downtime) error {
	t, v := a.timeline, a.timeline.book.validators[report.Validator]
	for _, ended := range slices.Backward(v.served) {
		back := ended.until
		for back <= a.records[report.Height].newest && !t.isSeated(v.Name, back) {
			back++
		}
		heard := slices.IndexFunc(a.records[:report.Height+1], func(r attended) bool { return r.newest >= back })
		// The last validator keeps its seat in jail, so no update brings it back.
		if heard < 0 || t.isSeated(v.Name, back-1) {
			continue
		}
		// A record has the rules of the block after its own.
		if heard > 0 && a.records[heard-1].rules >= chain.StrictRules && report.FirstProviderHeight < ended.until && back <= report.ProviderHeight {
			return fmt.Errorf("its window began before the unjailing of provider block %d", ended.until)
		}
		break
	}
	return nil
}

// lateReturn returns the block that seated a validator under version 4 of the rules, for the first time since an
// unjailing under earlier ones.
func (t *timeline) lateReturn(v *validator) (height uint64, found bool) {
	for height = v.unjailedEarly; height > 0 && height < uint64(len(t.moments)); height++ {
		if t.isSeated(v.Name, height) {
			return height, t.moments[height].rules >= chain.StrictRules
		}
	}
	return 0, false
}

func (t *timeline) isSeated(validator string, height uint64) bool {
	m, err := t.at(height)
	if err != nil {
		return false
	}
	_, seated := m.set.ByName(validator)
	return seated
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

// offerOnset keeps the earliest stake of an outage that was liable and had a seat. Where a penalty may have held the horizon, that can be one of several.
func (in *inbox) offerOnset(b *block, ledger chain.LedgerID, report *chain.Downtime, onset uint64, binding bool) {
	t, name := in.timeline, report.Validator
	var heights []uint64
	for first := max(onset, in.book.horizon); b.rules >= chain.StrictRules && first <= report.ProviderHeight; first++ {
		if t.isSeated(name, first) {
			heights = append(heights, first)
		} else if len(heights) == 0 || t.isSeated(name, first-1) {
			heights = append(heights, t.nextSeat(name, first, report.ProviderHeight))
		}
		if !in.mayHaveLapsed(b, first) {
			break
		}
	}
	heights = slices.Compact(heights)
	for _, height := range heights {
		if height < report.ProviderHeight {
			in.offerDowntime(b, ledger, report, height, binding && len(heights) == 1)
		}
	}
}

// nextSeat returns the first provider block between two that gave a validator a seat under version 4 of the rules, or else the second.
func (t *timeline) nextSeat(validator string, after, before uint64) uint64 {
	for height := after + 1; height < min(before, uint64(len(t.moments))); height++ {
		if t.moments[height].rules >= chain.StrictRules && t.isSeated(validator, height) && !t.isSeated(validator, height-1) {
			return height
		}
	}
	return before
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
