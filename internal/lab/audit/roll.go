package audit

import (
	"math/big"
	"slices"

	"harbor/chain"
)

// hearingBlocks is how many of a window's last blocks have witnesses.
const hearingBlocks = 512

// A recorder is a leader, and how many of a validator's misses it has recorded.
type recorder struct {
	name   string
	misses uint64
}

// isMostlyMissed reports whether a window that is not unbroken ends with a miss, and leaders beyond any third have left the validator
// out of half a hearing's blocks, and of more than it attended meanwhile.
func (a *attendance) isMostlyMissed(report *chain.Downtime, opening uint64) bool {
	var recorders []recorder
	var present, length uint64
	endsWithMiss := false
	for _, s := range a.shifts(report, opening) {
		if length = s.length; s.isAttended && len(recorders) > 0 {
			present++
		}
		if endsWithMiss = !s.isAttended && !s.isUnbroken && s.rules >= chain.StrictRules && s.isInHearing(); !endsWithMiss {
			continue
		}
		if i := slices.IndexFunc(recorders, func(r recorder) bool { return r.name == s.recorder }); i >= 0 {
			recorders[i].misses++
		} else if recorders = append(recorders, recorder{s.recorder, 1}); len(recorders) > chain.MaxValidators {
			recorders = recorders[1:]
		}
	}
	honest := withoutAThird(a.timeline.moments[report.ProviderHeight].set, recorders)
	return endsWithMiss && 2*honest >= min(length, hearingBlocks) && honest > present
}

// withoutAThird returns how many misses are left when members with over a third of the power are struck out, each time the
// first of those that have recorded the most for their power.
func withoutAThird(set *chain.Set, recorders []recorder) (left uint64) {
	power := map[string]uint64{}
	for _, member := range set.Members() {
		power[member.Name] = member.Power
	}
	recorders = slices.DeleteFunc(recorders, func(r recorder) bool { return power[r.name] == 0 })
	rate := func(r recorder) *big.Rat { return big.NewRat(int64(r.misses), int64(power[r.name])) }
	for struck := uint64(0); 3*struck <= set.Power() && len(recorders) > 0; {
		worst := slices.MaxFunc(recorders, func(a, b recorder) int { return rate(a).Cmp(rate(b)) })
		struck += power[worst.name]
		recorders = slices.DeleteFunc(recorders, func(r recorder) bool { return r == worst })
	}
	for _, r := range recorders {
		left += r.misses
	}
	return left
}
