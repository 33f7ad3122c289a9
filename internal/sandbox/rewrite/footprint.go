package rewrite

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"harbor/internal/sandbox/wasm"
)

// An instruction whose data or code is in no cache of the processor takes a hundred times as long as usual, and no
// price could be fair to both cases. So a call marks the memory and the code that it touches, which is its footprint.
// It pays for fetching all of that once, and pays dearly for the part that would not then stay in a core's cache.
// See journal/bounding-a-module.md.

// After the marks of writes, the first Base bytes have a mark for each 512 bytes that are read, and then one for each
// piece of code that runs.
const (
	readShift = 9
	readMarks = MemoryBytes >> CardShift
	codeMarks = readMarks + MemoryBytes>>readShift
	maxPieces = Base - codeMarks
	// markStride is how many marks the guest adds up in one turn of its loop.
	markStride = 64
)

// A piece of code is part of one function. It has at most pieceBytes, of which each place that a jump can land on
// takes landingBytes, since that is a line of cache however short its code is.
const pieceBytes, landingBytes = 1024, 64

// Marks is the layout of one module's marks.
type Marks struct{ pieces int }

// A table of marks has two prices. Each mark costs fetchFuel, and each after the first so many costs spillFuel more.
type table struct {
	from, to          int
	fetchFuel, cached int64
}

const spillFuel = 16_000

// tables has the prices. An operation of items writes about 20 cards, reads 90, and runs 220 pieces.
func (m Marks) tables() [3]table {
	return [...]table{
		{0, readMarks, 500, 1024},
		// A chain of loads can wait for each of a card's eight lines in turn.
		{readMarks, codeMarks, 1500, 640},
		{codeMarks, m.MarkBytes(), 300, 1024},
	}
}

// A footprint has the call's Floats, and then lists the strides that have any mark. Each has its number in two bytes,
// and a bit for each mark.
const floatsBytes, strideBytes = 8, 2 + markStride/8

// Stopped cuts a footprint to that of a call that was stopped, which may not have paid for its marks.
func Stopped(footprint []byte) []byte { return footprint[:floatsBytes] }

// TakeFootprint returns what a call owes, given the first MarkBytes of its memory. It writes a footprint over an old
// one, and clears all marks but those of writes.
func (m Marks) TakeFootprint(marks []byte, floats uint64, old []byte) (fuel int64, footprint []byte) {
	footprint = binary.LittleEndian.AppendUint64(old[:0], floats)
	for _, t := range m.tables() {
		var count int64
		for at := t.from; ; at += markStride {
			clean := bytes.IndexByte(marks[at:t.to], 1)
			if clean < 0 {
				break
			}
			at += clean &^ (markStride - 1)
			stride := (*[markStride]byte)(marks[at:])
			set := bitsOf(stride)
			if at >= readMarks {
				*stride = [markStride]byte{}
			}
			count += int64(bits.OnesCount64(set))
			footprint = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(footprint, uint16(at/markStride)), set)
		}
		fuel += count*t.fetchFuel + max(count-t.cached, 0)*spillFuel
	}
	return fuel, footprint
}

// bitsOf gives each mark a bit of its own, since a mark uses only the lowest of its eight.
func bitsOf(stride *[markStride]byte) (set uint64) {
	for word := range markStride / 8 {
		set = set<<1 | binary.LittleEndian.Uint64(stride[8*word:])
	}
	return set
}

// footprintFuel is the fuel of TakeFootprint, for the guest. It needs an i32 local that is zero, and an i64 one.
func (w *rewriter) footprintFuel(at, count uint32) wasm.Code {
	out := wasm.Code{}.I64(0)
	for _, t := range w.tables() {
		out = out.I64(0).Set(count).Op(wasm.Loop, wasm.NoResult).Get(count)
		// From the top down, one check of bounds serves all the loads.
		for offset := markStride - 8; offset >= 0; offset -= 8 {
			out = out.Get(at).Op(wasm.I64Load, 0, byte(offset), wasm.I64Popcnt, wasm.I64Add)
		}
		out = out.Set(count).I32(int32(t.to)).Get(at).I32(markStride).Op(wasm.I32Add).Tee(at).Op(wasm.I32GtU, wasm.BrIf, 0, wasm.End).
			Get(count).I64(t.fetchFuel).Op(wasm.I64Mul, wasm.I64Add).
			I64(0).Get(count).I64(t.cached).Op(wasm.I64Sub).Tee(count).Get(count).I64(0).Op(wasm.I64LtS, wasm.Select).
			I64(spillFuel).Op(wasm.I64Mul, wasm.I64Add)
	}
	return out
}

// MarkBytes returns how much of the first Base bytes can hold a mark.
func (m Marks) MarkBytes() int { return codeMarks + (m.pieces+markStride-1)/markStride*markStride }

// markRead marks the guest's address on the stack as read.
var markRead = wasm.Code{}.I32(readShift).Op(wasm.I32ShrU).I32(1).Op(wasm.I32Store8, 0).U32(readMarks)

// markCode marks the piece that the next instruction is in, unless every path to it has.
func (f *function) markCode() {
	if len(f.start) <= f.pieceEnd {
		wasm.Need(f.pieces < maxPieces, "the module has too much code")
		f.pieces, f.pieceEnd = f.pieces+1, len(f.start)-pieceBytes
	}
	if f.marked != f.pieces {
		f.out, f.marked = f.out.I32(0).I32(1).Op(wasm.I32Store8, 0).U32(uint32(codeMarks+f.pieces-1)), f.pieces
	}
}
