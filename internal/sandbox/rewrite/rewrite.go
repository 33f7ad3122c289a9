// Package rewrite turns a stranger's WebAssembly into code that ends, and ends alike on every engine and processor.
//
// It validates the module, refuses whatever it does not know, and adds:
//
//   - fuel, which each instruction uses up;
//   - a bound on the depth of calls that is reached before any engine's own;
//   - a mark for each write to memory, so that the host can undo a call quickly;
//   - one form for every NaN, since processors make different ones.
//
// The limits and prices here decide what a block does. A change to one needs a new version of Harbor's rules.
package rewrite

import "harbor/internal/sandbox/wasm"

// The limits of a module.
const (
	MaxModuleBytes = 16 << 20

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
// which never grow. A write sets to 1 the byte at its address >> CardShift, which is its card's mark. A write of
// at most Overhang bytes marks only the card in which it starts.
const (
	Base        = wasm.PageBytes
	MemoryBytes = 32 << 20
	CardShift   = 10
	Overhang    = 8
)

// The globals that a rewritten module exports, and that the host sets before each call. A call's fuel is the sum of
// Fuel and Reserve, and it traps soon after that is negative.
const (
	Fuel    = "harbor:fuel"
	Reserve = "harbor:reserve"
	Stack   = "harbor:stack"
)

// SliceFuel is how much a guest uses before it yields, which takes about a millisecond. No result depends on it.
const SliceFuel = 2_500_000

// StackRoom is what Stack starts from. A frame weighs one for each value that it could hold, which bounds the
// native stack. It weighs at least minFrame, which keeps calls under the 2,000 frames of wazero's interpreter.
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
	// DataEnd is the guest's address from which a new instance's memory is zero.
	DataEnd int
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
