package vm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/sandbox/wasm/wasmtest"
)

func TestACallThatOutgrowsTheNativeStackEndsAsInTheInterpreter(t *testing.T) {
	const wideIndex = selfIndex + 1
	module := guestOf(ready, show(0, 4).Op(show(0, 4)...).I32(0).Call(wideIndex), wasmtest.WideRecursion(wideIndex, 200))
	interpreted, err := Start(module, Options{Interpret: true})
	require.NoError(t, err)
	compiled, err := Start(module, Options{Interpreter: func() (*Program, error) { return interpreted, nil }})
	require.NoError(t, err)

	var left []int64
	for _, p := range []*Program{interpreted, compiled, compiled} {
		var seen []string
		fuel, err := p.Run(&Request{Fuel: someFuel, Host: hostFunc(func(shown []byte) []byte {
			seen = append(seen, string(shown))
			return []byte("next")
		})})
		require.ErrorAs(t, err, new(*Trap))
		require.ErrorContains(t, err, "nested too deeply")
		require.Equal(t, []string{"data", "next"}, seen, "the host acts on each call once")
		left = append(left, fuel)
		require.Equal(t, left[0], fuel)
	}
}
