// Package schedule says who leads each round, so that nothing which under a third of the power does can
// take turns from a validator that is on time.
//
// Validators lie side by side on a Line, each as long as its power. A ledger's Rota walks along it, names
// the first leaders of the next Horizon heights, and passes over those that are away or fail to lead. A
// Schedule is what follows for one height.
package schedule

import (
	"math/bits"
	"slices"

	"harbor/chain"
)

// The fractional parts of the golden ratio, √2 and √3, in 64 bits. Points that step by such a fraction
// of a line cover it evenly, and independently of those that step by another.
const (
	goldenStep = 0x9E3779B97F4A7C15
	roundStep  = 0x6A09E667F3BCC908
	thirdStep  = 0xBB67AE8584CAA73B
)

// A Schedule says who leads each round of a height.
type Schedule struct {
	set *chain.Set
	// chosen are the leaders of the first rounds. The others are found from origin, on the line of ends.
	chosen []int
	origin uint64
	ends   ends
}

// ends holds where each stretch of a line ends.
type ends []uint64

func endsOf(lengths []uint64) ends {
	line, end := make(ends, len(lengths)), uint64(0)
	for i, length := range lengths {
		end += length
		line[i] = end
	}
	return line
}

func (e ends) length() uint64 { return e[len(e)-1] }

// drop gives a stretch the length 0.
func (e ends) drop(index int) {
	length := e[index]
	if index > 0 {
		length -= e[index-1]
	}
	for i := index; i < len(e); i++ {
		e[i] -= length
	}
}

// at returns the stretch that holds a point, which is a fraction of the line in 64 bits.
func (e ends) at(point uint64) int {
	offset, _ := bits.Mul64(point, e.length())
	index, _ := slices.BinarySearch(e, offset+1)
	return index
}

// Set returns the height's validators.
func (s *Schedule) Set() *chain.Set { return s.set }

// Leader returns the seat of a round's leader.
func (s *Schedule) Leader(round uint32) int {
	if uint64(round) < uint64(len(s.chosen)) {
		return s.chosen[round]
	}
	return s.ends.at(s.point(round))
}

func (s *Schedule) point(round uint32) uint64 { return s.origin + uint64(round)*roundStep }

// Seats returns the seats that are wanted for a chore. The order turns with the height and the round,
// so that chores given to a few fall evenly on all, and it strides through the set, so that those
// few are not neighbours by name, who may well be neighbours on the map.
func (s *Schedule) Seats(round uint32, wanted func(seat int) bool) []int {
	count := uint64(s.set.Len())
	seats := make([]int, 0, count)
	start, _ := bits.Mul64(s.point(round), count)
	stride, _ := bits.Mul64(goldenStep, count)
	for !coprime(stride, count) {
		stride++
	}
	for i := range count {
		if seat := int((start + i*stride) % count); wanted(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}

func coprime(a, b uint64) bool {
	for b != 0 {
		a, b = b, a%b
	}
	return a == 1
}

// ByAttendance makes the schedule of a ledger that has not yet moved to chain.FairRules, on which its
// nodes must agree with those of earlier releases. It passes over those whom the newest block leaves out,
// and so goes by the word of that block's leader alone.
func ByAttendance(ledger chain.LedgerID, height uint64, set *chain.Set, absent []string) *Schedule {
	const mostPassedOver = 32
	powers := make([]uint64, set.Len())
	for seat, member := range set.Members() {
		powers[seat] = member.Power
	}
	s := &Schedule{set: set, chosen: []int{0}, origin: height*goldenStep + uint64(ledger)*thirdStep, ends: endsOf(powers)}
	for back := range uint64(mostPassedOver) {
		if s.chosen[0] = s.ends.at(s.origin - back*roundStep); !slices.Contains(absent, set.Members()[s.chosen[0]].Name) {
			break
		}
	}
	return s
}
