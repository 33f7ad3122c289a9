//go:build goexperiment.simd && amd64 && !limbproof

package field

import (
	"math/bits"
	"simd/archsimd"
)

// This file is all that the package knows of AVX2, which can neither multiply, convert nor shift with a sign
// integers of 64 bits.

// Lanes is how many elements a vector holds.
const Lanes = 4

type (
	// Floats is one limb of a Tight.
	Floats = archsimd.Float64x4
	// Ints is one limb of a Loose.
	Ints = archsimd.Int64x4
	// Uints is a word in each lane.
	Uints = archsimd.Uint64x4
	// A Choice names a lane for each lane.
	Choice = Uints
)

func everyFloat(value float64) Floats { return archsimd.BroadcastFloat64x4(value) }

// EveryInt has one value in all lanes.
func EveryInt(value int64) Ints { return archsimd.BroadcastInt64x4(value) }

// Bits reads floats as integers.
func Bits(x Floats) Ints { return x.AsInt64x4() }

// FromBits undoes Bits.
func FromBits(x Ints) Floats { return x.AsFloat64x4() }

func timesNineteen(x Ints) Ints { return x.Add(x).Add(x.Add(x.ShiftAllLeft(4))) }

// carryOf needs x ≥ 0, which the proof shows. Go would pass a constant count through an SSE instruction, and
// one of those among AVX2's costs Zen 3 hundreds of cycles.
func carryOf(x Ints) Ints { return x.AsUint64x4().ShiftRight(k.limbWidth.AsUint64x4()).AsInt64x4() }

// signedCarryOf needs |x| ≤ looseBound.
func signedCarryOf(x Ints) Ints {
	return carryOf(x.Add(EveryInt(carryBias << limbBits))).Sub(EveryInt(carryBias))
}

// wholeOf needs |x| < 2^51.
func wholeOf(x Floats) Ints { return Bits(x.Add(everyFloat(lowMagic))).Sub(Bits(everyFloat(lowMagic))) }

func maskOf(lanes uint8) archsimd.Mask64x4 {
	var set Ints
	for lane := range Lanes {
		Words(&set)[lane] = uint64(lanes >> lane & 1)
	}
	return set.Equal(EveryInt(1))
}

// Choose makes a Choice, which names both halves of each word.
func Choose(lanes [Lanes]int) (c Choice) {
	for to, from := range lanes {
		Words(&c)[to] = uint64(2*from) | uint64(2*from+1)<<32
	}
	return c
}

// Pick gives each lane the lane of x that is chosen for it.
func Pick(x Floats, c Choice) Floats { return x.AsUint32x8().Permute(c.AsUint32x8()).AsFloat64x4() }

// A multiplier is zero or a power of two for each lane, with a sign.
type multiplier struct {
	shift    Uints
	negative Ints
}

func multiplierOf(factors [Lanes]int) (m multiplier) {
	for lane, factor := range factors {
		size := uint64(max(factor, -factor))
		if bits.OnesCount64(size) > 1 {
			panic("field: a mixture's factor is no power of two")
		}
		// Zero has 64 trailing zeros, and a shift by 64 leaves nothing.
		Words(&m.shift)[lane], Words(&m.negative)[lane] = uint64(bits.TrailingZeros64(size)), uint64(factor>>63)
	}
	return m
}

func (m *multiplier) of(x Ints) Ints {
	return x.AsUint64x4().ShiftLeft(m.shift).AsInt64x4().Xor(m.negative).Sub(m.negative)
}
