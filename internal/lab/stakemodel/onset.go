package stakemodel

import (
	"slices"

	"harbor/chain"
)

// keptAbsences is how many of a validator's absences from the set the provider must remember.
const keptAbsences = 256

// A Seating returns the set after a provider block, and the version of the rules that the block ran under.
type Seating func(height uint64) (*chain.Set, uint32)

// Tenth returns the height a tenth of the way from first to last, as the block after newest must see it. It passes over
// the validator's latest absences from the set, if they began under version 4 of the rules.
func (seating Seating) Tenth(validator string, first, last, newest uint64) uint64 {
	var counted, absent []uint64
	absences := 0
	for height := newest; height >= first && height <= newest; height-- {
		set, _ := seating(height)
		if _, seated := set.ByName(validator); !seated && height > first {
			if absent = append(absent, height); height == last {
				// No true window ends without a seat.
				return last
			}
			continue
		}
		if len(absent) > 0 {
			absences++
			if _, rules := seating(height + 1); rules < chain.StrictRules || absences > keptAbsences {
				counted = append(counted, absent...)
			}
		}
		counted, absent = append(counted, height), nil
	}
	counted = slices.DeleteFunc(counted, func(height uint64) bool { return height > last })
	if len(counted) == 0 {
		return last
	}
	slices.Reverse(counted)
	return counted[(len(counted)-1)/10]
}
