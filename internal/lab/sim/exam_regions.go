package sim

import (
	"time"

	"harbor/internal/host/devnet"
	"harbor/internal/lab/schedule"
)

// A region is where a validator and its users are. Outside an exam all are in the first.
type region int

const (
	regionA region = iota
	regionB
	regionC
	regions
)

func (r region) String() string { return schedule.Regions[r] }

func (n *node) region() region {
	if n.validator == nil {
		return regionA
	}
	return n.validator.region
}

// distances has the round trip between each two regions.
type distances [regions][regions]time.Duration

// distancesOf takes the milliseconds from A to B, from B to C and from A to C.
func distancesOf(roundTrips []int) (d distances) {
	for i, pair := range [][2]region{{regionA, regionB}, {regionB, regionC}, {regionA, regionC}} {
		trip := time.Duration(roundTrips[i]) * time.Millisecond
		d[pair[0]][pair[1]], d[pair[1]][pair[0]] = trip, trip
	}
	return d
}

const (
	// largest is how many validators have the same power as in the full network.
	largest = 8
	// fewestForFull leaves each region some others, to take over the rest of its power.
	fewestForFull = 15
)

// place shrinks the full network with uneven stake. The largest stay as they are, and the others of each
// region are merged, so every fault of the exam hits the same share of the power. A network that is too
// small for that stands for itself, with even stake.
func place(count int, placement string) (letters []byte, stakes []uint64) {
	full := devnet.Options{Validators: fullSize, Uneven: true}
	if count < fewestForFull {
		full = devnet.Options{Validators: count}
	}
	letters, stakes = schedule.Place(full.Validators, placement), make([]uint64, count)
	for i := range full.Validators {
		heir := i
		if i >= count {
			heir = -1
			for j := largest; j < count; j++ {
				if letters[j] == letters[i] && (heir < 0 || stakes[j] < stakes[heir]) {
					heir = j
				}
			}
		}
		stakes[heir] += full.Stake(i) * ownStake / devnet.EvenStake
	}
	return letters[:count], stakes
}
