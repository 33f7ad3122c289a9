package votes

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

const (
	// MaxBallots is how many motions one validator may back at once; one more displaces its oldest.
	// Votes are stored by voter, so nobody can use up another's room.
	MaxBallots = 8
	// Lifetime is how long a vote waits for the rest of its quorum.
	Lifetime = 7 * chain.Day
	// maxScheduled bounds the passed motions that wait for their height.
	maxScheduled = 24
	// maxDue bounds the motions of one block, so that their notices fit its update.
	maxDue = 32
)

type ballot struct {
	Motion   Motion
	LapsesAt chain.Time
}

var (
	ballots   = app.NewMap[string, []ballot]("ballots")
	scheduled = app.NewCell[[]Motion]("scheduled")
)

// Cast records a validator's vote, unless the motion has passed already.
func Cast(c *app.Context, validator string, motion Motion) {
	id := motion.ID()
	if slices.ContainsFunc(Scheduled(c), func(m Motion) bool { return m.ID() == id }) {
		return
	}
	Withdraw(c, validator, id)
	own, _ := ballots.Get(c, validator)
	own = append(own, ballot{motion, c.Time.Add(Lifetime)})
	ballots.Set(c, validator, own[max(len(own)-MaxBallots, 0):])
}

// Withdraw removes a validator's vote on a motion, if it has cast one.
func Withdraw(c *app.Context, validator string, id chain.Hash) {
	own, _ := ballots.Get(c, validator)
	drop(c, validator, own, func(b ballot) bool { return b.Motion.ID() == id })
}

func drop(c *app.Context, validator string, own []ballot, unwanted func(ballot) bool) {
	if kept := slices.DeleteFunc(own, unwanted); len(kept) == 0 {
		ballots.Delete(c, validator)
	} else if len(kept) < len(own) {
		ballots.Set(c, validator, kept)
	}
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
		drop(c, voter, own, func(b ballot) bool { return !seated || c.Time > b.LapsesAt })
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
	changed := len(due) > 0
	for _, tally := range Open(c, signers) {
		if signers.IsQuorum(tally.Power) && place(tally.Motion) {
			changed = true
			for _, voter := range tally.Voters {
				Withdraw(c, voter, tally.ID)
			}
		}
	}
	if changed {
		scheduled.Set(c, waiting)
	}
	return due
}
