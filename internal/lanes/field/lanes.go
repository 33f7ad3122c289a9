//go:build goexperiment.simd && amd64 && !limbproof

package field

import (
	"encoding/binary"
	"unsafe"
)

// Words gives access to the single lanes of a vector in memory.
func Words[V Floats | Ints | Uints](vector *V) *[Lanes]uint64 {
	return (*[Lanes]uint64)(unsafe.Pointer(vector))
}

// SetLane sets one lane to a little-endian number, without its top bit. The number may exceed p.
func (out *Loose) SetLane(lane int, number *[32]byte) {
	word := binary.LittleEndian.Uint64
	Words(&out[0])[lane] = word(number[0:]) & limbMask
	Words(&out[1])[lane] = word(number[6:]) >> 3 & limbMask
	Words(&out[2])[lane] = word(number[12:]) >> 6 & limbMask
	Words(&out[3])[lane] = word(number[19:]) >> 1 & limbMask
	Words(&out[4])[lane] = word(number[24:]) >> 12 & limbMask
}

// Take copies from a the lanes whose bits are set.
func (out *Loose) Take(a *Loose, lanes uint8) {
	for i := range a {
		out[i] = a[i].Merge(out[i], maskOf(lanes))
	}
}

// Negate negates the lanes whose bits are set.
func (out *Loose) Negate(lanes uint8) {
	for i := range out {
		out[i] = Ints{}.Sub(out[i]).Merge(out[i], maskOf(lanes))
	}
}

// Judge gives a bit for each lane: whether it is zero, and whether its least residue is odd.
// A Tight lies strictly between −p and p, so its least residue is itself, plus p if it is negative.
func (out *Tight) Judge() (zero, odd uint8) {
	var carry, rest, none Ints
	for i := range out {
		limb := wholeOf(out[i]).Add(carry)
		rest, carry = rest.Add(limb.And(k.mask)), signedCarryOf(limb)
	}
	// The last carry is −1 in a negative lane and 0 in any other.
	parity := wholeOf(out[0]).Xor(carry).ShiftAllLeft(63)
	return rest.Or(carry).Equal(none).ToBits(), parity.Less(none).ToBits()
}

// Shuffle sets each lane of out to the lane of a that from names.
func (out *Tight) Shuffle(a *Tight, from *Choice) {
	i := *from
	out[0], out[1], out[2], out[3], out[4] = Pick(a[0], i), Pick(a[1], i), Pick(a[2], i), Pick(a[3], i), Pick(a[4], i)
}

// A Mixture makes each of the first four lanes a sum of small multiples of those lanes, and the rest zero.
type Mixture struct {
	from  [3]Choice
	times [3]multiplier
}

// NewMixture takes a matrix with a row for each lane of the result. It panics if a row could overflow a limb.
func NewMixture(rows [4][4]int8) (m Mixture) {
	var from, times [3][Lanes]int
	for to, row := range rows {
		used, addends := 0, 0
		for lane, factor := range row {
			if factor != 0 {
				from[used][to], times[used][to] = lane, int(factor)
				used, addends = used+1, addends+max(int(factor), -int(factor))
			}
		}
		if addends > mostAddends {
			panic("field: a mixture has too many addends")
		}
	}
	for i := range from {
		m.from[i], m.times[i] = Choose(from[i]), multiplierOf(times[i])
	}
	return m
}

func (m *Mixture) apply(a Ints) Ints {
	f := FromBits(a)
	return m.times[0].of(Bits(Pick(f, m.from[0]))).Add(m.times[1].of(Bits(Pick(f, m.from[1])))).Add(m.times[2].of(Bits(Pick(f, m.from[2]))))
}

// Mix sets out to a mixture of a's lanes.
func (out *Tight) Mix(a *Loose, m *Mixture) {
	out.carry(m.apply(a[0]), m.apply(a[1]), m.apply(a[2]), m.apply(a[3]), m.apply(a[4]))
}
