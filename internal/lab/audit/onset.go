package audit

import (
	"cmp"
	"fmt"
	"slices"

	"harbor/chain"
)

// An outage is a consumer's report of downtime, and the P of the onset that followed it, if one did.
type outage struct {
	chain.Downtime
	onset *uint64
}

// confirmOnset demands the very onset that the certificates show, or none where they show none.
func (a *attendance) confirmOnset(o *outage) error {
	opening, found := a.openingOf(&o.Downtime)
	var due *uint64
	if found {
		due = a.onset(&o.Downtime, opening)
	}
	if (due == nil) != (o.onset == nil) || due != nil && *due != *o.onset {
		return fmt.Errorf("its outage is said to have begun %s, and began %s", describeOnset(o.onset), describeOnset(due))
	}
	return nil
}

func describeOnset(providerHeight *uint64) string {
	if providerHeight == nil {
		return "on no earlier stake"
	}
	return fmt.Sprintf("on the stake of provider block %d", *providerHeight)
}

// openingOf returns the first block of a consumer's window.
func (a *attendance) openingOf(report *chain.Downtime) (height uint64, found bool) {
	index, found := slices.BinarySearchFunc(a.records[:report.Height], report.FirstTime, func(r attended, t chain.Time) int { return cmp.Compare(r.time, t) })
	return uint64(index) + 1, found
}

// onset returns the P at which a window's outage began, if that is before its end. It goes back from the end as far as
// an attendance in the first tenth or a block of earlier rules, and keeps the earliest miss that no pause follows at once.
func (a *attendance) onset(report *chain.Downtime, opening uint64) *uint64 {
	began, next := report.ProviderHeight, report.Height+1
	for _, s := range slices.Backward(a.shifts(report, opening)) {
		if s.rules < chain.StrictRules || s.isAttended && s.served*10 <= s.length {
			break
		}
		if !s.isAttended && next == s.height+1 {
			began = s.providerHeight
		}
		next = s.height
	}
	if began == report.ProviderHeight {
		return nil
	}
	return &began
}
