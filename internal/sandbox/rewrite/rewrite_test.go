package rewrite

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tetratelabs/wazero"

	"harbor/internal/sandbox/wasm"
	"harbor/internal/sandbox/wasm/wasmtest"
)

type code = wasm.Code

func withBody(body code, locals ...byte) []byte {
	return wasmtest.Module(wasmtest.Function{Name: "f", Locals: locals, Body: body})
}

func TestWhatIsMalformedTooLargeOrUnknownIsRefusedWithItsReason(t *testing.T) {
	nested := code(bytes.Repeat([]byte{wasm.Loop, wasm.NoResult}, 2000)).Op(bytes.Repeat([]byte{wasm.End}, 2000)...)
	for reason, module := range map[string][]byte{
		"it is not WebAssembly":                        []byte("\x7fELF and so on"),
		"it has 16777217 bytes, and the limit is 1677": make([]byte, MaxModuleBytes+1),
		"it has no section of types":                   []byte(wasm.Magic),
		"it is cut short":                              withBody(nil)[:43],
		"it has a start function":                      code(withBody(nil)).Section(wasm.StartSection, code{0}),
		"out of order":                                 code(withBody(nil)).Section(wasm.TypeSection, code{0}),
		"it has 4294967295 types":                      code(wasm.Magic).Section(wasm.TypeSection, code{}.U32(1<<32-1)),
		"it has 1000000 names of functions":            code(withBody(nil)).Section(wasm.CustomSection, code{}.Name("name").Section(1, code{}.U32(1e6))),
		"it has 513 pages of memory":                   bytes.Replace(withBody(nil), []byte{5, 3, 1, 0, 1}, code{}.Section(5, code{1, 0}.U32(513)), 1),
		"an export's name is taken":                    wasmtest.Module(wasmtest.Function{Name: Fuel}),
		"in function 0, it has 262146 bytes":           withBody(make(code, maxFunctionBytes)),
		"it has 129 locals":                            withBody(nil, bytes.Repeat([]byte{wasm.I32}, 129)...),
		"it has over 64 loops":                         withBody(nested),
		"an operand has the wrong type":                withBody(code{}.I32(1).I64(2).I32(0).Op(wasm.Select, wasm.Drop)),
		"an instruction lacks an operand":              withBody(code{wasm.Drop}),
		"a block leaves values over":                   withBody(code{}.I32(1)),
		"a number is malformed":                        withBody(code{wasm.I32Const, 0xff, 0xff, 0xff, 0xff, 0x0f, wasm.Drop}),
		"instruction 0xfd is not allowed":              withBody(code{0xfd, 0}),
		"instruction 0xfe is not allowed":              withBody(code{0xfe, 3, 0}),
		"instruction 0x26 is not allowed":              withBody(code{0x26, 0}),
		// These would be the fuel, the stack's room and the function that refuels.
		"global 1 is not declared":   withBody(code{}.I64(1).SetGlobal(1)),
		"local 5 is not declared":    withBody(code{}.I64(1).Set(5)),
		"function 1 is not declared": withBody(code{}.I64(1).Call(1)),
	} {
		_, err := Rewrite(module)
		require.ErrorAs(t, err, new(wasm.Refusal), reason)
		require.ErrorContains(t, err, reason)
	}
}

// Whatever the rewriter accepts, both of wazero's engines must accept, and run to the same end.
func FuzzRewrite(f *testing.F) {
	f.Add(withBody(code{}.I32(0).I32(0).I32(8).Op(wasm.Prefixed, wasm.MemoryFill, 0, wasm.Loop, wasm.NoResult, wasm.Br, 0, wasm.End)))
	f.Add(withBody(code{wasm.Block, wasm.I32}.I32(1).I32(0).Op(wasm.BrTable, 1, 0, 0, wasm.Select, wasm.End, wasm.CallIndirect, 0, 0)))
	for seed := range uint64(8) {
		f.Add(wasmtest.Module(newGenerator(seed).function("f")))
	}
	f.Fuzz(func(t *testing.T, original []byte) {
		module, err := Rewrite(original)
		if err != nil {
			return
		}
		if len(module.Imports) > 0 {
			_, err := newRuntime(t, wazero.NewRuntimeConfigInterpreter()).CompileModule(t.Context(), module.Code)
			require.NoError(t, err)
			return
		}
		compiled, interpreted := onBothEngines(t, module)
		for name, signature := range module.Exports {
			arguments := newGenerator(0).arguments(signature)
			require.Equal(t, run(t, interpreted, name, arguments), run(t, compiled, name, arguments))
		}
	})
}
