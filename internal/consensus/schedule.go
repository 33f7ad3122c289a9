package consensus

import (
	"math/bits"
	"slices"

	"harbor/chain"
)

// A Schedule says who leads each round of a height.
//
// The members lie side by side on a line, each as long as its power, and an entry of the schedule is
// a point on it. Successive points step by irrational fractions of the line, so each member leads in
// proportion to its power, evenly, with no state to keep and nothing that a leader can steer.
type Schedule struct {
	set    *chain.Set
	origin uint64
	// ends holds where each member's stretch of the line ends.
	ends   []uint64
	absent []bool
	first  int
}

// The fractional parts of the golden ratio, √2 and √3, in 64 bits.
const (
	heightStep = 0x9E3779B97F4A7C15
	roundStep  = 0x6A09E667F3BCC908
	ledgerStep = 0xBB67AE8584CAA73B
)

// maxPassedOver bounds the search for a first leader that attended.
const maxPassedOver = 32

// NewSchedule makes the schedule of a height. absent names those whom the newest final block's
// attendance leaves out.
func NewSchedule(ledger chain.LedgerID, height uint64, set *chain.Set, absent []string) *Schedule {
	s := &Schedule{
		set: set, origin: height*heightStep + uint64(ledger)*ledgerStep,
		ends: make([]uint64, set.Len()), absent: make([]bool, set.Len()),
	}
	var end uint64
	for i, member := range set.Members() {
		end += member.Power
		s.ends[i] = end
		_, s.absent[i] = slices.BinarySearch(absent, member.Name)
	}
	// Attendance only passes over entries, and only in round 0: a leader that censors it cannot
	// keep others from leading. The entries passed to lie backward, apart from later rounds' ones.
	for back := range uint64(maxPassedOver) {
		if s.first = s.entry(-back); !s.absent[s.first] {
			break
		}
	}
	return s
}

func (s *Schedule) entry(n uint64) int {
	point, _ := bits.Mul64(s.origin+n*roundStep, s.set.Power())
	index, _ := slices.BinarySearch(s.ends, point+1)
	return index
}

// Set returns the height's validators.
func (s *Schedule) Set() *chain.Set { return s.set }

// Leader returns the index of a round's leader.
func (s *Schedule) Leader(round uint32) int {
	if round == 0 {
		return s.first
	}
	return s.entry(uint64(round))
}

// Attending returns the members that were not absent. The order turns with the height and the round,
// so that chores given to a few fall evenly on all, and it strides through the set, so that those
// few are not neighbours by name, who may well be neighbours on the map.
func (s *Schedule) Attending(round uint32) []int {
	count := uint64(len(s.absent))
	attending := make([]int, 0, count)
	start, _ := bits.Mul64(s.origin+uint64(round)*roundStep, count)
	stride, _ := bits.Mul64(heightStep, count)
	for !coprime(stride, count) {
		stride++
	}
	for i := range count {
		if index := int((start + i*stride) % count); !s.absent[index] {
			attending = append(attending, index)
		}
	}
	return attending
}

func coprime(a, b uint64) bool {
	for b != 0 {
		a, b = b, a%b
	}
	return a == 1
}
