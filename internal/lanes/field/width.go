//go:build goexperiment.simd && amd64 && !limbproof

package field

import "simd/archsimd"

// This file is all that the package knows of AVX-512.

// Lanes is how many elements a vector holds.
const Lanes = 8

type (
	// Floats is one limb of a Tight.
	Floats = archsimd.Float64x8
	// Ints is one limb of a Loose.
	Ints = archsimd.Int64x8
	// Uints is a word in each lane.
	Uints = archsimd.Uint64x8
	// A Choice names a lane for each lane.
	Choice = Uints
)

func everyFloat(value float64) Floats { return archsimd.BroadcastFloat64x8(value) }

// EveryInt has one value in all lanes.
func EveryInt(value int64) Ints { return archsimd.BroadcastInt64x8(value) }

// Bits reads floats as integers.
func Bits(x Floats) Ints { return x.AsInt64x8() }

// FromBits undoes Bits.
func FromBits(x Ints) Floats { return x.AsFloat64x8() }

func timesNineteen(x Ints) Ints { return x.Mul(k.nineteen) }
func carryOf(x Ints) Ints       { return x.ShiftAllRight(limbBits) }
func signedCarryOf(x Ints) Ints { return carryOf(x) }
func wholeOf(x Floats) Ints     { return x.ConvertToInt64() }

func maskOf(lanes uint8) archsimd.Mask64x8 { return archsimd.Mask64x8FromBits(lanes) }

// Choose makes a Choice.
func Choose(lanes [Lanes]int) (c Choice) {
	for to, from := range lanes {
		Words(&c)[to] = uint64(from)
	}
	return c
}

// Pick gives each lane the lane of x that is chosen for it.
func Pick(x Floats, c Choice) Floats { return x.Permute(c) }

// A multiplier is a small factor for each lane.
type multiplier struct{ factors Ints }

func multiplierOf(factors [Lanes]int) (m multiplier) {
	for lane, factor := range factors {
		Words(&m.factors)[lane] = uint64(factor)
	}
	return m
}

func (m *multiplier) of(x Ints) Ints { return x.Mul(m.factors) }
