package votes

import (
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
)

const (
	// MaxBallots is how many motions one validator may back at once, and maxBallotBytes their size, which
	// every block reads. Votes are stored by voter, so nobody can use up another's room.
	MaxBallots     = 2 * chain.MaxLedgers
	maxBallotBytes = 8 << 10
	// earlyBallots is the limit before chain.StrictRules, under which one more displaces the oldest.
	earlyBallots = 8
	// Lifetime is how long a vote waits for the rest of its quorum.
	Lifetime = 7 * chain.Day
	// maxScheduled bounds the passed motions that wait for their height.
	maxScheduled = 24
	// maxDue bounds the motions of one block, so that their notices fit its update.
	maxDue = 32
)

// EventLapsed says that the validator in its Subject has lost Amount votes, to their age or with its seat.
const EventLapsed = "votes_lapsed"

// ErrTooMany refuses a vote for which its validator has no room.
var ErrTooMany = app.NewFailure("too_many_votes")

type ballot struct {
	Motion   Motion
	LapsesAt chain.Time
}

var (
	ballots   = app.NewMap[string, []ballot]("ballots")
	scheduled = app.NewCell[[]Motion]("scheduled")
)

// Cast records a validator's vote, unless the motion has passed already.
func Cast(c *app.Context, validator string, motion Motion) error {
	id := motion.ID()
	if slices.ContainsFunc(Scheduled(c), func(m Motion) bool { return m.ID() == id }) {
		return nil
	}
	Withdraw(c, validator, id)
	own, _ := ballots.Get(c, validator)
	own = append(own, ballot{motion, c.Time.Add(Lifetime)})
	if c.Rules < chain.StrictRules {
		own = own[max(len(own)-earlyBallots, 0):]
	} else if len(own) > MaxBallots || len(codec.Encode(&own)) > maxBallotBytes {
		return ErrTooMany.Because("%s has %d votes open, and no room for this one", validator, len(own)-1)
	}
	ballots.Set(c, validator, own)
	return nil
}

// Withdraw removes a validator's vote on a motion, and reports whether it had cast one.
func Withdraw(c *app.Context, validator string, id chain.Hash) bool {
	own, _ := ballots.Get(c, validator)
	return drop(c, validator, own, func(b ballot) bool { return b.Motion.ID() == id }) > 0
}

func drop(c *app.Context, validator string, own []ballot, unwanted func(ballot) bool) (dropped int) {
	kept := slices.DeleteFunc(own, unwanted)
	if len(kept) == 0 {
		ballots.Delete(c, validator)
	} else if len(kept) < len(own) {
		ballots.Set(c, validator, kept)
	}
	return len(own) - len(kept)
}

// A Tally is a motion that has some votes but has not passed.
type Tally struct {
	ID     chain.Hash `json:"id"`
	Motion Motion     `json:"motion"`
	Voters []string   `json:"voters"`
	Power  uint64     `json:"power"`
}

// Open counts the votes of the members of set.
func Open(s app.State, set *chain.Set) []Tally {
	tallies, places := []Tally{}, make(map[chain.Hash]int)
	for voter, own := range ballots.All(s) {
		index, seated := set.ByName(voter)
		if !seated {
			continue
		}
		for _, b := range own {
			id := b.Motion.ID()
			place, known := places[id]
			if !known {
				place, places[id] = len(tallies), len(tallies)
				tallies = append(tallies, Tally{ID: id, Motion: b.Motion})
			}
			tallies[place].Voters = append(tallies[place].Voters, voter)
			tallies[place].Power += set.Members()[index].Power
		}
	}
	return tallies
}

// Scheduled returns the motions that have passed and wait for their height.
func Scheduled(s app.State) []Motion { return scheduled.Get(s) }

// Decide counts the votes of this block's signers, and returns the motions to carry out now. A
// vote is lost with its voter's seat.
func Decide(c *app.Context, signers *chain.Set) (due []Motion) {
	for voter, own := range ballots.All(c) {
		_, seated := signers.ByName(voter)
		lapsed := drop(c, voter, own, func(b ballot) bool { return !seated || c.Time > b.LapsesAt })
		if lapsed > 0 && c.Rules >= chain.StrictRules {
			c.Emit(chain.Event{Kind: EventLapsed, Subject: voter, Amount: uint64(lapsed)})
		}
	}
	var waiting []Motion
	place := func(m Motion) bool {
		switch {
		case m.AtHeight <= c.Height && len(due) < maxDue:
			due = append(due, m)
		case m.AtHeight > c.Height && len(waiting) < maxScheduled:
			waiting = append(waiting, m)
		default:
			return false
		}
		return true
	}
	for _, m := range Scheduled(c) {
		place(m)
	}
	changed, passed := len(due) > 0, map[chain.Hash]bool{}
	for _, tally := range Open(c, signers) {
		if signers.IsQuorum(tally.Power) && place(tally.Motion) {
			changed, passed[tally.ID] = true, true
		}
	}
	if len(passed) > 0 {
		for voter, own := range ballots.All(c) {
			drop(c, voter, own, func(b ballot) bool { return passed[b.Motion.ID()] })
		}
	}
	if changed {
		scheduled.Set(c, waiting)
	}
	return due
}
