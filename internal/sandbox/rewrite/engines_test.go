package rewrite

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"harbor/internal/sandbox/wasm"
	"harbor/internal/sandbox/wasm/wasmtest"
)

func newRuntime(t *testing.T, config wazero.RuntimeConfig) wazero.Runtime {
	runtime := wazero.NewRuntimeWithConfig(t.Context(), config)
	t.Cleanup(func() { require.NoError(t, runtime.Close(t.Context())) })
	return runtime
}

func instantiate(t *testing.T, config wazero.RuntimeConfig, module []byte) api.Module {
	instance, err := newRuntime(t, config).InstantiateWithConfig(t.Context(), module, wazero.NewModuleConfig().WithStartFunctions())
	require.NoError(t, err)
	return instance
}

func onBothEngines(t *testing.T, module *Module) (compiled, interpreted api.Module) {
	return instantiate(t, wazero.NewRuntimeConfig(), module.Code), instantiate(t, wazero.NewRuntimeConfigInterpreter(), module.Code)
}

// usedBytes is all of the memory that a generated function touches.
const usedBytes = 16 << 10

// An outcome is what the original of a function does too, and an end is all that its rewritten form does.
type (
	outcome struct {
		Result uint64
		Trap   string
		Memory uint32
	}
	end struct {
		outcome
		Fuel  int64
		Cards [usedBytes >> CardShift]byte
	}
)

var pattern = bytes.Repeat([]byte("some seventeen by"), usedBytes)[:usedBytes]

func run(t *testing.T, m api.Module, name string, arguments []uint64) (e end) {
	global := func(name string) api.MutableGlobal { return m.ExportedGlobal(name).(api.MutableGlobal) }
	// So little is at hand that most functions refuel on the way.
	global(Fuel).Set(20)
	global(Reserve).Set(100_000)
	global(Stack).Set(StackRoom)
	cards, _ := m.Memory().Read(0, uint32(len(e.Cards)))
	clear(cards)
	e.outcome = runAt(t, m, Base, name, arguments)
	e.Fuel = int64(global(Fuel).Get() + global(Reserve).Get())
	copy(e.Cards[:], cards)

	memory, _ := m.Memory().Read(Base, usedBytes)
	for card, mark := range cards {
		from, to := card<<CardShift, (card+1)<<CardShift
		if card > 0 && cards[card-1] == 1 {
			from += Overhang
		}
		require.True(t, mark == 1 || bytes.Equal(memory[from:to], pattern[from:to]), "a write has no mark")
	}
	return e
}

func runAt(t *testing.T, m api.Module, base uint32, name string, arguments []uint64) (o outcome) {
	memory, _ := m.Memory().Read(base, usedBytes)
	copy(memory, pattern)
	function := m.ExportedFunction(name)
	if results, err := function.Call(t.Context(), arguments...); err != nil {
		o.Trap = errors.Unwrap(err).Error()
	} else if len(results) > 0 {
		o.Result = results[0]
		if kind := function.Definition().ResultTypes()[0]; kind == wasm.I32 || kind == wasm.F32 {
			o.Result = uint64(uint32(o.Result))
		}
	}
	o.Memory = crc32.ChecksumIEEE(memory)
	return o
}

func withOneNaN(o outcome, t byte) outcome {
	if t == wasm.F32 && math.IsNaN(float64(api.DecodeF32(o.Result))) {
		o.Result = 0x7fc << 20
	} else if t == wasm.F64 && math.IsNaN(api.DecodeF64(o.Result)) {
		o.Result = 0x7ff8 << 48
	}
	return o
}

func TestRandomFunctionsKeepTheirMeaningAndEndAlikeOnEveryEngine(t *testing.T) {
	g, digest := newGenerator(1), sha256.New()
	for range 40 {
		t.Run("", func(t *testing.T) {
			functions, showsNaN := make([]wasmtest.Function, maxExports), make([]bool, maxExports)
			for i := range functions {
				functions[i] = g.function(strconv.Itoa(i))
				showsNaN[i] = g.showsNaN
			}
			module, err := Rewrite(wasmtest.Module(functions...))
			require.NoError(t, err)
			original := instantiate(t, wazero.NewRuntimeConfigInterpreter(), wasmtest.Module(functions...))
			compiled, interpreted := onBothEngines(t, module)
			for i := range 4 * len(functions) {
				f := functions[i/4]
				arguments := g.arguments(f.Signature)
				got := run(t, compiled, f.Name, arguments)
				require.Equal(t, run(t, interpreted, f.Name, arguments), got, "% x of %x", f.Body, arguments)
				if fmt.Fprintln(digest, got); !showsNaN[i/4] {
					want := withOneNaN(runAt(t, original, 0, f.Name, arguments), f.Signature.Results[0])
					require.Equal(t, want, withOneNaN(got.outcome, f.Signature.Results[0]), "% x of %x", f.Body, arguments)
				}
			}
		})
	}
	require.Equal(t, "1a463e6f469f26f1", fmt.Sprintf("%.8x", digest.Sum(nil)), "results and fuel are Harbor's rules, on every processor and in every release")
}
