package validators

import (
	"cmp"
	"slices"

	"harbor/app"
	"harbor/chain"
)

// A rank sorts by falling stake and then by name, so a tie never flips.
type rank struct {
	InvertedStake uint64
	Name          string
}

var (
	// ranking holds the eligible validators alone, so an election reads only its winners.
	ranking = app.NewMap[rank, struct{}]("r")
	changed = app.NewMap[string, struct{}]("changed")
)

func (r *Record) rerank(c *app.Context) {
	ranking.Delete(c, rank{^r.RankedStake, r.Name})
	if r.RankedStake = 0; r.IsEligible() {
		r.RankedStake = r.Stake
		ranking.Set(c, rank{^r.RankedStake, r.Name}, struct{}{})
	}
}

// rerankChanged brings the ranking up to date, and reports whether any validator had changed.
func rerankChanged(c *app.Context) (some bool) {
	// The names are read first, since a search after each change would rebuild the tree each time.
	for _, name := range slices.Collect(changed.Keys(c)) {
		r := Get(c, name)
		r.rerank(c)
		r.Changed, some = false, true
		records.Set(c, name, *r)
		changed.Delete(c, name)
	}
	return some
}

// IsEligible reports whether the validator competes for a seat.
func (r *Record) IsEligible() bool { return r.Stake > 0 && !r.Banned && !r.Jailed && !r.Left }

// AnyEligible reports whether some validator competes for a seat.
func AnyEligible(s app.State) bool {
	for range ranking.All(s) {
		return true
	}
	return false
}

// Elect returns the set after this block: previous itself, unless something in it has changed.
// Previous is nil at the founding, when some validator must be eligible.
func Elect(c *app.Context, previous *chain.Set, seats uint64, seatsChanged bool) (*chain.Set, error) {
	if !rerankChanged(c) && !seatsChanged {
		return previous, nil
	}
	var winners []*Record
	for place := range ranking.All(c) {
		if winners = append(winners, Get(c, place.Name)); uint64(len(winners)) == seats {
			break
		}
	}
	var sitting []chain.Validator
	if previous != nil {
		sitting = previous.Members()
	}
	if len(winners) == 0 && len(sitting) > 0 {
		winners = append(winners, lastValidator(c, sitting))
	}
	members := make([]chain.Validator, len(winners))
	for i, r := range winners {
		// Only a last validator can have been slashed to nothing, and a set needs some power.
		members[i] = chain.Validator{Name: r.Name, Power: max(r.Stake, 1), Key: r.Key, Operator: r.Operator, Address: r.Address}
		if !r.Seated {
			r.Seated = true
			records.Set(c, r.Name, *r)
		}
	}
	next, err := chain.NewSet(members)
	if err != nil {
		return nil, err
	}
	if previous != nil && next.Hash() == previous.Hash() {
		return previous, nil
	}
	for _, member := range sitting {
		if _, stays := next.ByName(member.Name); !stays {
			r := Get(c, member.Name)
			r.Seated, r.UnseatedAt = false, c.Height
			records.Set(c, r.Name, *r)
		}
	}
	return next, nil
}

// lastValidator chooses who keeps the network running when nobody is eligible: the sitting member
// with the most stake, whatever order the penalties came in.
func lastValidator(s app.State, sitting []chain.Validator) *Record {
	candidates := make([]*Record, len(sitting))
	for i, member := range sitting {
		candidates[i] = Get(s, member.Name)
	}
	return slices.MaxFunc(candidates, func(a, b *Record) int { return cmp.Compare(a.Stake, b.Stake) })
}
