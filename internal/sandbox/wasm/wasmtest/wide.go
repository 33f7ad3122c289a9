package wasmtest

import (
	"bytes"

	"harbor/internal/sandbox/wasm"
)

// WideRecursion takes an i32, has the index self, and calls itself at once. The rest of it never runs, but each of
// its edges gives a hundred locals new places in the frame of its machine code.
func WideRecursion(self uint32, edges int) Function {
	const locals = 100
	var load, get, set wasm.Code
	for local := uint32(1); local <= locals; local++ {
		load, get, set = load.I32(int32(8*local)).Op(wasm.I64Load, 0, 0).Set(local), get.Get(local), set.Set(local)
	}
	body := wasm.Code{}.Get(0).Call(self).Op(load...).
		Op(wasm.Loop, wasm.NoResult).Op(get...).Op(set...).Op(bytes.Repeat(wasm.Code{}.Get(0).Op(wasm.BrIf, 0), edges)...).Op(wasm.End).
		Op(get...).Op(bytes.Repeat([]byte{wasm.I64Add}, locals-1)...).SetGlobal(0)
	return Function{Signature: wasm.Takes(wasm.I32), Locals: bytes.Repeat([]byte{wasm.I64}, locals), Body: body}
}
