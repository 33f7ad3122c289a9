package schedule

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"slices"

	"harbor/chain"
)

// A Line holds a set's places and powers still for a while. If it followed the stake, a holder could move
// stake to whichever of its names the next point will hit. It never changes once drawn.
type Line struct {
	Stretches []Stretch
	// Until is the height whose block draws the next line.
	Until uint64
}

// A Stretch is one validator's part of a line.
type Stretch struct {
	Name  string
	Power uint64
}

// A lucky place is worth a turn or two to each name, and the leader before a draw can try many draws. So
// a line lasts this many blocks for each validator, which makes that a few percent at most.
const blocksPerStretch = 16

// drawLine places a set by a hash that no name or stake can be chosen to suit: the names are older than
// the parent block, and any change of stake moves every place.
func drawLine(set *chain.Set, height uint64, parent chain.Hash) *Line {
	line := &Line{Until: height + blocksPerStretch*uint64(set.Len())}
	stake, places := set.Hash(), make(map[string][]byte, set.Len())
	for _, member := range set.Members() {
		place := sha256.Sum256(slices.Concat(parent[:], stake[:], []byte(member.Name)))
		line.Stretches, places[member.Name] = append(line.Stretches, Stretch{member.Name, member.Power}), place[:]
	}
	slices.SortFunc(line.Stretches, func(a, b Stretch) int { return bytes.Compare(places[a.Name], places[b.Name]) })
	return line
}

func (l *Line) ends() ends {
	powers := make([]uint64, len(l.Stretches))
	for i, stretch := range l.Stretches {
		powers[i] = stretch.Power
	}
	return endsOf(powers)
}

// lengthsIn returns how long the stretch of each seat of a set is. A newcomer has none.
func (l *Line) lengthsIn(set *chain.Set) []uint64 {
	lengths := make([]uint64, set.Len())
	for place, stretch := range l.Stretches {
		// Unless a validator has come or gone since the draw, places are seats.
		if place < set.Len() && set.Members()[place].Name == stretch.Name {
			lengths[place] = stretch.Power
		} else if seat, seated := set.ByName(stretch.Name); seated {
			lengths[seat] = stretch.Power
		}
	}
	return lengths
}

// standsFor reports whether at most a third of the power has moved since the draw. No minority can move more.
func (l *Line) standsFor(set *chain.Set) bool {
	const whole = 1 << 48
	share := func(power, total uint64) uint64 {
		high, low := bits.Mul64(power, whole)
		quotient, _ := bits.Div64(high, low, total)
		return quotient
	}
	drawn, unmoved := l.ends().length(), uint64(0)
	for seat, length := range l.lengthsIn(set) {
		unmoved += min(share(length, drawn), share(set.Members()[seat].Power, set.Power()))
	}
	return 3*unmoved >= 2*whole
}
