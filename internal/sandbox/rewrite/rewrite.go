// Package rewrite turns a stranger's WebAssembly into code that ends, and ends alike on every engine and processor.
//
// It validates the module, refuses whatever it does not know, and adds:
//
//   - fuel, which each instruction uses up;
//   - a bound on the depth of calls that is reached before any engine's own;
//   - a mark for each write to memory, so that the host can undo a call quickly;
//   - marks for what is read and run, so that a call pays for the caches that it outgrows;
//   - one form for every NaN, since processors make different ones.
//
// The limits and prices here decide what a block does. A change to one needs a new version of Harbor's rules.
package rewrite

import (
	"harbor/chain"
	"harbor/internal/sandbox/wasm"
)

// The limits of a module.
const (
	MaxModuleBytes = chain.MaxModuleBytes

	maxFunctions     = 20_000
	maxFunctionBytes = 256 << 10
	maxTypes         = 256
	maxParams        = 16
	maxImports       = 64
	maxExports       = 64
	maxGlobals       = 32
	maxLocals        = 128
	maxTable         = 2 * maxFunctions
	maxSegments      = 100_000
	// Go's compiler puts one loop in a function, and wazero's takes 22 s over 22 KB of nested ones.
	maxLoops = 64
)

// The memory of a rewritten module is Base bytes that the guest cannot address, and then its own MemoryBytes,
// which never grow. A write sets to 1 the byte at its address >> CardShift, which is its card's mark. A mark also
// stands for the first Overhang bytes of the next card.
const (
	Base        = 2 * wasm.PageBytes
	MemoryBytes = 16 << 20
	CardShift   = 10
	Overhang    = 256
)

// The globals that a rewritten module exports, and that the host sets before each call. A call's fuel is the sum of
// Fuel and Reserve, and it traps soon after that is negative.
const (
	Fuel    = "harbor:fuel"
	Reserve = "harbor:reserve"
	Stack   = "harbor:stack"
	// Floats counts the instructions that compute a float.
	Floats = "harbor:floats"
)

// Version changes with the code that Rewrite gives, since machine code that was compiled from another is of no use.
const Version = 1

// A guest gets its fuel in slices. Between two it yields, and looks whether it can still pay for its footprint.
// Within one it may run a dozen times slower than its fuel says, so a slice is a sixteenth of what is left.
const sliceShift, leastSlice, mostSlice = 4, 4096, 200_000

// FirstSlice returns how much of a call's fuel the host puts in Fuel.
func FirstSlice(fuel int64) int64 { return min(fuel>>sliceShift+leastSlice, mostSlice) }

// StackRoom is what Stack starts from. A frame weighs one for each value that it could hold in an
// interpreter. It weighs at least minFrame, which keeps calls under the 2,000 frames of wazero's interpreter.
const (
	StackRoom = 1900 * minFrame
	minFrame  = 1024
)

// A Module is a rewritten module, and what its host must know of it.
type Module struct {
	Code    wasm.Code
	Imports []Import
	// Exports has the functions that the original exported.
	Exports map[string]wasm.Signature
	// Variables are the names under which the guest's own mutable globals are exported.
	Variables []string
	// Data is what the host must put at the start of the guest's memory, before its main function runs.
	Data []byte
	// DeepestStack is how many values the stack of its machine code might hold before StackRoom is used up.
	DeepestStack int64
	Marks
}

// An Import is a function that a module needs.
type Import struct {
	From, Name string
	Signature  wasm.Signature
}

// Rewrite takes time in proportion to a module's size. Its error is a wasm.Refusal.
func Rewrite(original []byte) (*Module, error) {
	w := rewriter{Module: &Module{Exports: map[string]wasm.Signature{}}}
	if err := wasm.Catch(func() { w.rewrite(original) }); err != nil {
		return nil, err
	}
	return w.Module, nil
}

// nativeStackValues fit in the 50 MB that wazero gives machine code. Go's own modules come to about 2.4 times StackRoom.
const nativeStackValues = 3.2 * StackRoom

// CheckFrames refuses a module whose machine code might run out of stack, which would leave its calls to the slow
// interpreter. It is for approvals, since a module that a ledger already runs must always load.
func CheckFrames(original []byte) error {
	module, err := Rewrite(original)
	if err == nil && module.DeepestStack > nativeStackValues {
		return wasm.Refusal("one of its functions has too many branches for its number of locals; split that function")
	}
	return err
}
