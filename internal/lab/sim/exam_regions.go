package sim

import (
	"time"

	"harbor/internal/host/devnet"
)

// A region is where a validator and its users are. Outside an exam all are in the first.
type region int

const (
	regionA region = iota
	regionB
	regionC
	regions
)

func (r region) String() string { return string(rune('A' + r)) }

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

// placement repeats along the validators, and gives the regions 45%, 32% and 23% of the power.
const placement = "ABCABACBACABABC"

func regionOf(index int) region { return region(placement[index%len(placement)] - 'A') }

// largest is how many validators have the same power as in the full network.
const largest = 8

// isInMinority chooses v01 to v07, who hold 30%.
func isInMinority(index int) bool { return index >= 1 && index < largest }

// place shrinks the full network with uneven stake. The largest stay as they are, and the others of each
// region are merged, so every fault of the exam hits the same share of the power. far swaps v00 and v02.
func place(count int, far bool) []validatorPlan {
	full, validators := devnet.Options{Validators: fullSize, Uneven: true}, make([]validatorPlan, count)
	for i := range fullSize {
		heir := i
		if i >= count {
			heir = -1
			for j := largest; j < count; j++ {
				if regionOf(j) == regionOf(i) && (heir < 0 || validators[j].ceiling < validators[heir].ceiling) {
					heir = j
				}
			}
		}
		v := &validators[heir]
		v.ceiling += full.Stake(i) * ownStake / devnet.EvenStake
		v.region, v.delegated = regionOf(i), v.ceiling-ownStake
	}
	if far {
		validators[0].region, validators[2].region = validators[2].region, validators[0].region
	}
	return validators
}
