package wasmtest

import (
	"bytes"
	"fmt"

	"harbor/internal/sandbox/wasm"
)

// Application is the smallest module that the sandbox accepts, and has some further functions. It only gives its name and version.
func Application(name string, version uint32, further ...Function) []byte {
	const inbox = 1 << 20
	words := func(count int) wasm.Signature { return wasm.Takes(bytes.Repeat([]byte{wasm.I32}, count)...) }
	manifest := fmt.Sprintf(`{"name": %q, "version": %d}`, name, version)
	var describe wasm.Code
	for at, letter := range manifest {
		describe = describe.I32(int32(at)).I32(letter).Op(wasm.I32Store8, 0, 0)
	}
	describe = describe.I32(0).I32(0).I32(int32(len(manifest))).Op(bytes.Repeat(wasm.Code{}.I32(0), 6)...).Call(1).Op(wasm.Drop)
	return Module(append([]Function{
		{From: "harbor", Name: "ready", Signature: words(1)},
		{From: "harbor", Name: "call", Signature: words(9).Gives(wasm.I32)},
		{Name: "_start", Body: wasm.Code{}.I32(inbox).Call(0)},
		{Name: "harbor_call", Signature: words(3), Body: describe},
	}, further...)...)
}
