package sim

import (
	"time"

	"harbor/internal/host/devnet"
	"harbor/internal/lab/exam"
)

// A region is where a validator and its users are. Outside an exam all are in the first.
type region int

const (
	regionA region = iota
	regionB
	regionC
	regions
)

func (r region) String() string { return exam.Regions[r] }

func (n *node) region() region {
	if n.validator == nil {
		return regionA
	}
	return n.validator.region
}

var roundTrips = [regions][regions]time.Duration{
	{0, 80 * time.Millisecond, 200 * time.Millisecond},
	{80 * time.Millisecond, 0, 150 * time.Millisecond},
	{200 * time.Millisecond, 150 * time.Millisecond, 0},
}

const (
	// largest is how many validators have the same power as in the full network.
	largest = 8
	// fewestValidators leaves each region some others, to take over the rest of its power.
	fewestValidators = 15
)

// isInMinority chooses v01 to v07, who hold 30%.
func isInMinority(index int) bool { return index >= 1 && index < largest }

// place shrinks the full network with uneven stake. The largest stay as they are, and the others of each
// region are merged, so every fault of the exam hits the same share of the power.
func place(count int, placement string) []validatorPlan {
	full, validators := devnet.Options{Validators: fullSize, Uneven: true}, make([]validatorPlan, count)
	letters := exam.Place(fullSize, placement)
	for i := range fullSize {
		heir := i
		if i >= count {
			heir = -1
			for j := largest; j < count; j++ {
				if letters[j] == letters[i] && (heir < 0 || validators[j].ceiling < validators[heir].ceiling) {
					heir = j
				}
			}
		}
		v := &validators[heir]
		v.ceiling += full.Stake(i) * ownStake / devnet.EvenStake
		v.region, v.delegated = region(letters[i]-'A'), v.ceiling-ownStake
	}
	return validators
}
