package audit

import (
	"fmt"
	"slices"

	"harbor/chain"
)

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
