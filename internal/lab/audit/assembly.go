package audit

import (
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// An assembly counts validators' votes, so that the audit knows the settings in force and which
// consumers were voted out.
type assembly struct {
	settings *chain.Settings
	open     []*tally
	// passed motions wait for their height.
	passed   []provider.Motion
	votedOut map[chain.LedgerID]bool
	// decided is the last block whose votes have been counted.
	decided uint64
}

type tally struct {
	motion provider.Motion
	voters map[string]bool
}

func (a *assembly) vote(ballot provider.Ballot) {
	motion := ballot.Motion
	i := slices.IndexFunc(a.open, func(t *tally) bool { return t.motion.ID() == motion.ID() })
	if ballot.Withdraw {
		if i >= 0 {
			delete(a.open[i].voters, ballot.Validator)
		}
		return
	}
	// A vote that comes after its quorum is not kept for another time.
	decided := slices.ContainsFunc(a.passed, func(m provider.Motion) bool { return m.ID() == motion.ID() })
	if decided || motion.Retire == nil && motion.AtHeight <= a.decided+1 && *a.amended(motion, chain.FirstRules) == *a.settings {
		return
	}
	if i < 0 {
		i, a.open = len(a.open), append(a.open, &tally{motion, map[string]bool{}})
	}
	a.open[i].voters[ballot.Validator] = true
}

// amended returns the settings after a motion. One that they could not stand changes nothing.
func (a *assembly) amended(motion provider.Motion, rules uint32) *chain.Settings {
	settings := *a.settings
	for _, change := range motion.Settings {
		if settings.Set(change.Name, change.Value) != nil {
			return a.settings
		}
	}
	if settings.Check() != nil || rules >= chain.StrictRules && settings.CheckMargins(a.settings) != nil {
		return a.settings
	}
	return &settings
}

// decide carries out what a quorum of a block's signers has voted for.
func (a *assembly) decide(height uint64, rules uint32, signers *chain.Set) {
	a.decided = height
	a.open = slices.DeleteFunc(a.open, func(t *tally) bool {
		seated := map[string]bool{}
		var power, total uint64
		for _, member := range signers.Members() {
			if total += member.Power; t.voters[member.Name] {
				power, seated[member.Name] = power+member.Power, true
			}
		}
		maps.DeleteFunc(t.voters, func(name string, _ bool) bool { return !seated[name] })
		if overTwoThirds(power, total) {
			a.passed = append(a.passed, t.motion)
			return true
		}
		return power == 0
	})
	a.passed = slices.DeleteFunc(a.passed, func(motion provider.Motion) bool {
		if motion.AtHeight > height {
			return false
		}
		if a.settings = a.amended(motion, rules); motion.Retire != nil {
			a.votedOut[*motion.Retire] = true
		}
		return true
	})
}
