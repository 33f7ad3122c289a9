//go:build goexperiment.simd && amd64 && !limbproof

package field

import (
	"encoding/binary"
	"simd/archsimd"
	"unsafe"
)

type (
	// Floats is one limb of a Tight.
	Floats = archsimd.Float64x8
	// Ints is one limb of a Loose.
	Ints = archsimd.Int64x8
	// Uints is eight words, or a choice of lane for each lane.
	Uints = archsimd.Uint64x8
)

func everyFloat(value float64) Floats { return archsimd.BroadcastFloat64x8(value) }
func everyInt(value int64) Ints       { return archsimd.BroadcastInt64x8(value) }

// Words gives access to the single lanes of a vector in memory.
func Words[V Floats | Ints | Uints](vector *V) *[8]uint64 {
	return (*[8]uint64)(unsafe.Pointer(vector))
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
		out[i] = a[i].Merge(out[i], archsimd.Mask64x8FromBits(lanes))
	}
}

// Negate negates the lanes whose bits are set.
func (out *Loose) Negate(lanes uint8) {
	for i := range out {
		out[i] = Ints{}.Sub(out[i]).Merge(out[i], archsimd.Mask64x8FromBits(lanes))
	}
}

// Judge gives a bit for each lane: whether it is zero, and whether its least residue is odd.
// A Tight lies strictly between −p and p, so its least residue is itself, plus p if it is negative.
func (out *Tight) Judge() (zero, odd uint8) {
	var carry, rest, none Ints
	for i := range out {
		limb := out[i].ConvertToInt64().Add(carry)
		rest, carry = rest.Add(limb.And(k.mask)), limb.ShiftAllRight(limbBits)
	}
	// The last carry is −1 in a negative lane and 0 in any other.
	parity := out[0].ConvertToInt64().Xor(carry).ShiftAllLeft(63)
	return rest.Or(carry).Equal(none).ToBits(), parity.Less(none).ToBits()
}

// Shuffle sets each lane of out to the lane of a that from names.
func (out *Tight) Shuffle(a *Tight, from *Uints) {
	i := *from
	out[0], out[1], out[2], out[3], out[4] = a[0].Permute(i), a[1].Permute(i), a[2].Permute(i), a[3].Permute(i), a[4].Permute(i)
}

// A Mixture makes each of the first four lanes a sum of small multiples of those lanes, and the rest zero.
type Mixture struct {
	from  [3]Uints
	times [3]Ints
}

// NewMixture takes a matrix with a row for each lane of the result. It panics if a row could overflow a limb.
func NewMixture(rows [4][4]int8) (m Mixture) {
	for to, row := range rows {
		used, addends := 0, 0
		for from, times := range row {
			if times != 0 {
				Words(&m.from[used])[to], Words(&m.times[used])[to] = uint64(from), uint64(times)
				used, addends = used+1, addends+max(int(times), -int(times))
			}
		}
		if addends > mostAddends {
			panic("field: a mixture has too many addends")
		}
	}
	return m
}

func (m *Mixture) apply(a Ints) Ints {
	return a.Permute(m.from[0]).Mul(m.times[0]).Add(a.Permute(m.from[1]).Mul(m.times[1])).Add(a.Permute(m.from[2]).Mul(m.times[2]))
}

// Mix sets out to a mixture of a's lanes.
func (out *Tight) Mix(a *Loose, m *Mixture) {
	out.carry(m.apply(a[0]), m.apply(a[1]), m.apply(a[2]), m.apply(a[3]), m.apply(a[4]))
}
