package rewrite

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A call pays for fetching its whole footprint. But a block's calls mostly touch the same few hundred KiB, which then
// stay in the core's cache. From version 7 of the rules, a block gets most of that price back, and pays
// more for floats. A call's own fuel stays as it was, so no transaction has another result. See journal/modules-at-speed.md.

const (
	// A warm mark still costs a sixteenth of its price, for being found and counted.
	keptShift = 4
	// entryFuel of each call's refund is kept, for its start and its reset.
	entryFuel = 2 * FuelPerWork
	// warmWrites is how many written cards may share the cache with the rest. Each is copied back after its call.
	warmWrites = 256
	// floatFuel is added for each float that a call computes. Intel's processors take some 50 ns for a subnormal one.
	floatFuel = 64
)

// Warm is the marks that a block's calls have made, since they last outgrew a core's cache. The zero value has none.
type Warm struct {
	marks [Base / markStride]uint64
	// counts has their number in each table.
	counts [3]int64
}

// Refund takes a call's footprint, and returns how much more fuel the call has paid than its time is worth. It may be negative.
func (w *Warm) Refund(footprint []byte) (fuel int64) {
	return w.refundMarks(footprint[min(floatsBytes, len(footprint)):]) - FloatFuel(footprint)
}

// FloatFuel returns what is added to a call for its floats. One that was never made has an empty footprint.
func FloatFuel(footprint []byte) int64 {
	if len(footprint) == 0 {
		return 0
	}
	return floatFuel * int64(binary.LittleEndian.Uint64(footprint))
}

// refundMarks takes a call without marks for one that may have touched anything.
func (w *Warm) refundMarks(strides []byte) (fuel int64) {
	tables, in := Marks{maxPieces}.tables(), 0
	for entry := range slices.Chunk(strides, strideBytes) {
		stride, set := int(binary.LittleEndian.Uint16(entry)), binary.LittleEndian.Uint64(entry[2:])
		for stride*markStride >= tables[in].to {
			in++
		}
		// A write is undone after each call, so it costs the same every time.
		if stride*markStride >= readMarks {
			fuel += int64(bits.OnesCount64(set&w.marks[stride])) * tables[in].fetchFuel
		}
		w.counts[in] += int64(bits.OnesCount64(set &^ w.marks[stride]))
		w.marks[stride] |= set
	}
	if len(strides) == 0 || w.counts[0] > warmWrites || w.counts[1] > tables[1].cached || w.counts[2] > tables[2].cached {
		*w = Warm{}
		return 0
	}
	return max(fuel-fuel>>keptShift-entryFuel, 0)
}
