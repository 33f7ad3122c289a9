package audit

import (
	"slices"

	"harbor/chain"
	"harbor/internal/lab/stakemodel"
)

// narrow returns the openings that a report's window can have had. The model leaves several if an earlier window had
// its length in more than one block. The witnesses tell in which of those it ended.
func (a *attendance) narrow(report *chain.Downtime, dutyAt func(height uint64) stakemodel.Duty) []uint64 {
	openings := stakemodel.Openings(report.Height, dutyAt)
	if len(openings) > 1 {
		if opening, ends := a.replay(report, dutyAt); ends && slices.Contains(openings, opening) {
			return []uint64{opening}
		}
	}
	return openings
}

// replay follows a validator's windows from the first block, and returns the opening of one that ends with a report's.
func (a *attendance) replay(report *chain.Downtime, dutyAt func(height uint64) stakemodel.Duty) (opening uint64, ends bool) {
	var served, present, length uint64
	for height := uint64(1); height <= report.Height; height++ {
		duty, record := dutyAt(height), &a.records[height-1]
		if ends || duty.Excused || duty.Unjailed {
			opening, ends = 0, false
		}
		if duty.Excused || !duty.Seated || opening == 0 && duty.Attended {
			continue
		}
		if opening == 0 {
			opening, served, present, length = height, 0, 0, 0
		}
		if served++; duty.Attended {
			present++
		}
		if duty.Window > length || record.rules < chain.AssetRules {
			length = duty.Window
		}
		if 20*present >= duty.Window {
			opening = 0
		} else if served >= length {
			window := &chain.Downtime{Validator: report.Validator, Height: height, ProviderHeight: record.providerHeight}
			ends = record.rules < chain.FairRules || a.isHeard(window, opening)
		}
	}
	return opening, ends
}
