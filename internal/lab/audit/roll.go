package audit

import (
	"cmp"
	"maps"
	"slices"

	"harbor/chain"
)

// hearingBlocks is how many of a window's last blocks have witnesses.
const hearingBlocks = 512

// isMostlyMissed reports whether a window ends with a miss, and with a stretch in which leaders beyond any third left
// the validator out of half a hearing's blocks, and of more than it attended.
func (a *attendance) isMostlyMissed(report *chain.Downtime) bool {
	set, openings := a.timeline.moments[report.ProviderHeight].set, a.openings(report)
	if _, attended := a.deed(report.Validator, report.Height); attended || len(openings) == 0 {
		return false
	}
	least := float64(min(a.windowOf(report), hearingBlocks)) / 2
	var present float64
	missed := map[int]float64{}
	for height := report.Height; height >= slices.Min(openings); height-- {
		seated, attended := a.deed(report.Validator, height)
		seat, isMember := set.ByName(a.records[height-1].recorder)
		if attended {
			present++
		} else if seated && isMember {
			missed[seat]++
			// The margin is for rounding.
			if honest := withoutAThird(set, missed) + 1e-6; honest >= least && honest > present {
				return true
			}
		}
	}
	return false
}

// withoutAThird returns how many of the seats' blocks are left when a third of the power takes as many as it can.
func withoutAThird(set *chain.Set, blocks map[int]float64) (left float64) {
	power := func(seat int) float64 { return float64(set.Members()[seat].Power) }
	third := float64(set.Power()) / 3
	for _, seat := range slices.SortedFunc(maps.Keys(blocks), func(a, b int) int { return cmp.Compare(blocks[b]/power(b), blocks[a]/power(a)) }) {
		taken := min(third, power(seat))
		third, left = third-taken, left+blocks[seat]*(1-taken/power(seat))
	}
	return left
}
