package audit

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
)

const (
	voteLifetime = 7 * chain.Day
	// mostVotes is how many one validator may have open. Before version 4 of the rules it was earlyVotes, and one more displaced the oldest.
	mostVotes, earlyVotes = 64, 8
	// mostVoteBytes bounds one validator's motions and their lapses, from the same version on.
	mostVoteBytes = 8 << 10
)

// An assembly counts validators' votes, so that the audit knows the settings in force and which
// consumers were voted out.
type assembly struct {
	settings *chain.Settings
	// open has each validator's votes, oldest first.
	open map[string][]standingVote
	// passed motions wait for their height.
	passed    []provider.Motion
	votedOut  map[chain.LedgerID]bool
	terms     *termsBook
	consumers map[chain.LedgerID]*consumer
	// decided is the last block whose votes have been counted.
	decided uint64
}

type standingVote struct {
	motion provider.Motion
	id     chain.Hash
	cast   chain.Time
}

func newAssembly(settings *chain.Settings, terms *termsBook, consumers map[chain.LedgerID]*consumer) *assembly {
	return &assembly{settings: settings, open: map[string][]standingVote{}, votedOut: map[chain.LedgerID]bool{}, terms: terms, consumers: consumers}
}

func (a *assembly) vote(b *block, ballot provider.Ballot) error {
	motion, id := ballot.Motion, ballot.Motion.ID()
	if !ballot.Withdraw && a.isSettled(motion, id) {
		return nil
	}
	own := slices.DeleteFunc(a.open[ballot.Validator], func(v standingVote) bool { return v.id == id })
	if !ballot.Withdraw {
		own = append(own, standingVote{motion, id, b.Time})
	}
	if b.rules < chain.StrictRules {
		own = own[max(len(own)-earlyVotes, 0):]
	}
	a.open[ballot.Validator] = own
	if size := sizeOf(own); b.rules >= chain.StrictRules && !ballot.Withdraw && (len(own) > mostVotes || size > mostVoteBytes) {
		return fmt.Errorf("%s has %d votes open, of %d bytes", ballot.Validator, len(own), size)
	}
	return nil
}

func sizeOf(votes []standingVote) int {
	type stored struct {
		Motion   provider.Motion
		LapsesAt chain.Time
	}
	var all []stored
	for _, v := range votes {
		all = append(all, stored{v.motion, v.cast.Add(voteLifetime)})
	}
	return len(codec.Encode(&all))
}

// isSettled reports whether a vote comes after its quorum. It is then not kept for another time.
func (a *assembly) isSettled(motion provider.Motion, id chain.Hash) bool {
	switch {
	case slices.ContainsFunc(a.passed, func(m provider.Motion) bool { return m.ID() == id }):
		return true
	case motion.AtHeight > a.decided+1:
		return false
	case motion.Retire != nil:
		c := a.consumers[*motion.Retire]
		return a.votedOut[*motion.Retire] || c != nil && c.noticed > 0
	case motion.Terms != nil:
		return a.terms.isAlreadySo(motion)
	}
	return *a.amended(motion, chain.FirstRules) == *a.settings
}

// amended returns the settings after a motion. One that they could not stand changes nothing.
func (a *assembly) amended(motion provider.Motion, rules uint32) *chain.Settings {
	settings := *a.settings
	for _, change := range motion.Settings {
		if settings.Set(change.Name, change.Value) != nil {
			return a.settings
		}
	}
	if settings.Check() != nil || rules >= chain.StrictRules && settings.CheckMargins(a.settings) != nil ||
		rules >= chain.GuardedRules && settings.CheckTrustFor(a.settings) != nil {
		return a.settings
	}
	return &settings
}

// decide carries out what a quorum of a block's signers has voted for.
func (a *assembly) decide(b *block, signers *chain.Set) {
	a.decided = b.Height
	a.terms.launchAt(b.Height)
	power := map[chain.Hash]uint64{}
	for name, own := range a.open {
		seat, seated := signers.ByName(name)
		a.open[name] = slices.DeleteFunc(own, func(v standingVote) bool { return !seated || b.Time.Since(v.cast) > voteLifetime })
		for _, v := range a.open[name] {
			power[v.id] += signers.Members()[seat].Power
		}
	}
	// Motions that pass together take effect in the order of their first voter's name, and then of its votes.
	for _, member := range signers.Members() {
		a.open[member.Name] = slices.DeleteFunc(a.open[member.Name], func(v standingVote) bool {
			passes := overTwoThirds(power[v.id], signers.Power())
			if passes && !slices.ContainsFunc(a.passed, func(m provider.Motion) bool { return m.ID() == v.id }) {
				a.passed = append(a.passed, v.motion)
			}
			return passes
		})
	}
	a.passed = slices.DeleteFunc(a.passed, func(motion provider.Motion) bool {
		if motion.AtHeight > b.Height {
			return false
		}
		switch {
		case motion.Retire != nil:
			a.votedOut[*motion.Retire] = true
		case motion.Terms != nil:
			// Terms can be void for reasons that are not followed here, such as a fee that the voters cannot pay.
			if !slices.Contains(b.ownEvents(), chain.Event{Kind: provider.EventVoid, Subject: motion.ID().String()}) {
				a.terms.carryOut(motion)
			}
		default:
			a.settings = a.amended(motion, b.rules)
		}
		return true
	})
}
