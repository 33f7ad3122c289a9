package rewrite

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tetratelabs/wazero"

	"harbor/internal/sandbox/wasm"
)

// Without the rewriting, this fails on arm64. Random functions never have enough values at once.
func TestRemaindersAreRightWhenRegistersRunOut(t *testing.T) {
	const values, result = 40, 40
	for _, op := range []byte{wasm.I32RemS, wasm.I32RemU, wasm.I64RemS, wasm.I64RemU} {
		kind := wasm.Numeric[op].Results[0]
		load, store := wasm.I32Load+wasm.I32-kind, wasm.I32Store+wasm.I32-kind
		var body code
		for i := range uint32(values) {
			body = body.I32(0).Op(load, 0).U32(8 * i).Set(i)
		}
		for i := range uint32(values) {
			body = body.Get(i).Get((7*i + 3) % values).Op(op)
		}
		for i := range uint32(values) {
			body = body.I32(0).Get(i).Op(store, 0).U32(1000 + 8*i)
		}
		for i := range uint32(values) {
			body = body.Set(result).I32(0).Get(result).Op(store, 0).U32(2000 + 8*i)
		}
		original := withBody(body, bytes.Repeat([]byte{kind}, values+1)...)
		module, err := Rewrite(original)
		require.NoError(t, err)
		compiled, reference := instantiate(t, wazero.NewRuntimeConfig(), module.Code), instantiate(t, wazero.NewRuntimeConfigInterpreter(), original)
		require.Equal(t, runAt(t, reference, 0, "f", nil), run(t, compiled, "f", nil).outcome, "instruction %#x", op)
	}
}

// No function is at hand that wazero gets wrong in this way, so the test looks at the code.
func TestASelectOfFloatsBecomesOneOfIntegers(t *testing.T) {
	for kind, back := range map[byte]byte{wasm.F32: wasm.F32OfBits, wasm.F64: wasm.F64OfBits} {
		// The operands' type shows only by following it through a block.
		module, err := Rewrite(withBody(code{wasm.Block, kind}.Get(0).Op(wasm.End).Get(0).I32(0).Op(wasm.Select, wasm.Drop), kind))
		require.NoError(t, err)
		require.Contains(t, string(module.Code), string(code{wasm.Select, back, wasm.Drop}))
		onBothEngines(t, module)
	}
}
