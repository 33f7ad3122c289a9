package rewrite

import "harbor/internal/sandbox/wasm"

// FuelPerWork is how much fuel makes a unit of work.
const FuelPerWork = 2500

// A unit of fuel is under a nanosecond at worst, and ordinary code uses several in that time. Most instructions cost one.
const (
	callFuel, localsPerFuel = 100, 8
	// A load pays missFuel more unless it shares its address with an earlier one. Only such loads can form a chain,
	// in which each waits for a cache that the last has missed.
	loadFuel, missFuel = 3, 25
	// jumpFuel pays for a jump to a place that was not predicted.
	jumpFuel, branchFuel = 32, 4
	// slowFuel is the price of a division, or of arithmetic on floats. Their roots, quotients and conversions cost slowestFuel.
	slowFuel, slowestFuel = 16, 32
	// Copying or filling memory costs bulkFuel, and its length >> bulkShift.
	bulkFuel, bulkShift = 24, 2
)

func fuelOf(op byte) int64 {
	switch {
	case op == wasm.Block, op == wasm.Loop, op == wasm.End, op == wasm.Nop:
		return 0
	case op >= wasm.I32Load && op < wasm.I32Store:
		return loadFuel
	case op == wasm.BrTable:
		return jumpFuel
	case op == wasm.CallIndirect:
		return jumpFuel + missFuel
	case op == wasm.If, op == wasm.Br, op == wasm.BrIf:
		return branchFuel
	case op == wasm.F32Sqrt, op == wasm.F32Div, op == wasm.F64Sqrt, op == wasm.F64Div,
		op > wasm.I32Wrap && op < wasm.I64ExtendS, op > wasm.I64ExtendU && op <= wasm.F64Promote:
		return slowestFuel
	case op >= wasm.I32DivS && op <= wasm.I32RemU, op >= wasm.I64DivS && op <= wasm.I64RemU, op >= wasm.F32Ceil && op <= wasm.F64Max:
		return slowFuel
	}
	return 1
}

// A meter adds up the price of each stretch of a function.
type meter struct {
	stretches []stretch
	current   int
}

// A stretch is code that runs at most once for each payment at its start.
type stretch struct {
	at   int
	fuel int64
	// Only loops and calls look at what is left, since nothing else can repeat.
	isLoop bool
}

func (m *meter) charge(fuel int64) { m.stretches[m.current].fuel += fuel }

func (f *function) begin(isLoop bool) {
	f.current, f.stretches = len(f.stretches), append(f.stretches, stretch{at: len(f.out), isLoop: isLoop})
}

// metered appends the function's code to out, with the payments and their checks.
func (f *function) metered(out wasm.Code) wasm.Code {
	refuelIfNegative := wasm.Code{}.I64(0).Op(wasm.I64LtS).If(wasm.Code{}.Get(f.spare.stack).Call(f.refuel()))
	out = out.Global(f.stack()).I64(max(f.weight, minFrame)).Op(wasm.I64Sub).Tee(f.spare.stack).
		Global(f.fuel()).Op(wasm.I64Or).Op(refuelIfNegative...)
	done := 0
	for _, s := range f.stretches {
		out, done = out.Op(f.out[done:s.at]...), s.at
		if s.fuel > 0 {
			out = out.Global(f.fuel()).I64(s.fuel).Op(wasm.I64Sub).SetGlobal(f.fuel())
		}
		if s.isLoop {
			out = out.Global(f.fuel()).Op(refuelIfNegative...)
		}
	}
	return out.Op(f.out[done:]...)
}

var (
	refuelSignature = wasm.Takes(wasm.I64)
	trap            = wasm.Code{wasm.Unreachable}
)

// refuelBody is the one function that the rewriter adds. It traps if the call is out of stack, or of fuel once its
// footprint is counted. Otherwise it takes another slice of fuel from the reserve, and yields.
//
// Go cannot preempt compiled guest code, so a garbage collection would stop the whole node until the call's end.
// Growing the memory by nothing returns to Go for a moment. An import would too, but would renumber every function.
func (w *rewriter) refuelBody() wasm.Code {
	const stack, total, weight, slice, at = 0, 1, 2, 3, 4
	return wasm.Code{2, 3, wasm.I64, 1, wasm.I32}.
		Get(stack).SetGlobal(w.stack()).
		Global(w.fuel()).Global(w.reserve()).Op(wasm.I64Add).Tee(total).Op(w.footprintFuel(at, weight)...).Op(wasm.I64Sub).
		Tee(slice).Get(stack).Op(wasm.I64Or).I64(0).Op(wasm.I64LtS).If(trap).
		Get(slice).I64(sliceShift).Op(wasm.I64ShrU).I64(leastSlice).Op(wasm.I64Add).
		Tee(slice).I64(mostSlice).Get(slice).I64(mostSlice).Op(wasm.I64LtS, wasm.Select).SetGlobal(w.fuel()).
		Get(total).Global(w.fuel()).Op(wasm.I64Sub).SetGlobal(w.reserve()).
		I32(0).Op(wasm.MemoryGrow, 0, wasm.Drop, wasm.End)
}
