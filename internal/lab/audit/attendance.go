package audit

import (
	"errors"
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
	// recorder and rules are those of the block that lists the signers.
	recorder string
	rules    uint32
}

func (a *attendance) check(b *block) error {
	if b.Height > 1 {
		a.records[b.Height-2].signers.Signers = slices.Clone(b.attendance.Signers)
		a.records[b.Height-2].recorder, a.records[b.Height-2].rules = b.Leader, b.rules
	}
	a.records = append(a.records, attended{providerHeight: b.ProviderHeight})
	for i := range a.reports {
		if report := &a.reports[i]; report.Height+1 == b.Height {
			if err := a.confirm(report, b.rules); err != nil {
				return fmt.Errorf("%s was reported as down, but %w", report.Validator, err)
			}
		}
	}
	return nil
}

// confirm checks that a validator had a seat for a window of blocks, and attended under 5% of them. Before
// chain.FairRules those had to be in a row.
func (a *attendance) confirm(report *chain.Downtime, rules uint32) error {
	if a.records[report.Height-1].providerHeight != report.ProviderHeight {
		return fmt.Errorf("block %d was not signed by the stake of provider block %d", report.Height, report.ProviderHeight)
	}
	window := a.windowOf(report)
	if window > report.Height {
		return fmt.Errorf("a window of %d blocks does not fit in %d", window, report.Height)
	}
	var served, present uint64
	for _, record := range slices.Backward(a.records[:report.Height]) {
		index, seated := a.timeline.moments[record.providerHeight].set.ByName(report.Validator)
		if served == window || !seated && rules < chain.FairRules {
			break
		}
		if seated {
			if served++; record.signers.Has(index) {
				present++
			}
		}
	}
	switch {
	case served < window:
		return fmt.Errorf("it was not in the set for all of the %d blocks up to %d", window, report.Height)
	case 100*present >= 5*window:
		return fmt.Errorf("it attended %d of the %d blocks up to %d", present, window, report.Height)
	case rules >= chain.FairRules && !a.isWitnessed(report, rules) && (rules < chain.StrictRules || !a.isMostlyMissed(report)):
		return errors.New("the leaders that left it out since it last attended hold no more than a third of the power")
	}
	return nil
}

func (a *attendance) windowOf(report *chain.Downtime) uint64 {
	return a.timeline.moments[a.records[report.Height].providerHeight].settings.DowntimeWindow
}

// openings returns the missed blocks that may have opened a report's window, newest first.
func (a *attendance) openings(report *chain.Downtime) (heights []uint64) {
	window := a.windowOf(report)
	var served, present uint64
	for height := report.Height; height > 0 && 100*present < 5*window; height-- {
		seated, attended := a.deed(report.Validator, height)
		if seated {
			served++
		}
		if attended {
			present++
		} else if seated && served >= window {
			heights = append(heights, height)
		}
	}
	return heights
}

func (a *attendance) deed(validator string, height uint64) (seated, attended bool) {
	record := &a.records[height-1]
	index, seated := a.timeline.moments[record.providerHeight].set.ByName(validator)
	return seated, seated && record.signers.Has(index)
}

// secondHalf returns the first block that may lie in the second half of a report's window, if that had no pause.
// Otherwise it returns one past the window's end.
func (a *attendance) secondHalf(report *chain.Downtime) uint64 {
	from, height := report.Height+1, report.Height
	for _, opening := range a.openings(report) {
		for ; height > opening; height-- {
			if seated, _ := a.deed(report.Validator, height); !seated {
				return from
			}
		}
		from = opening + a.windowOf(report)/2
	}
	return from
}

// isWitnessed counts the leaders that left a validator out since it last attended. Under version 4 of the rules it
// looks past an attendance that ends in the second half of a window without a pause.
func (a *attendance) isWitnessed(report *chain.Downtime, rules uint32) bool {
	set, heard, keptFrom := a.timeline.moments[report.ProviderHeight].set, map[string]bool{}, report.Height+1
	if rules >= chain.StrictRules {
		keptFrom = a.secondHalf(report)
	}
	var power uint64
	isKept := keptFrom <= report.Height
	for height := report.Height; height > 0 && !set.IsOverThird(power); height-- {
		seated, attended := a.deed(report.Validator, height)
		if attended && !isKept {
			break
		}
		if !seated || attended {
			continue
		}
		recorder := a.records[height-1].recorder
		if seat, isMember := set.ByName(recorder); isMember && !heard[recorder] {
			heard[recorder], power = true, power+set.Members()[seat].Power
		}
		isKept = height >= keptFrom
	}
	return set.IsOverThird(power)
}
