package vm

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/wasm"
	"harbor/internal/sandbox/wasm/wasmtest"
)

func TestAGuestWhoseRuntimeHasGivenUpDidNotFailForLackOfFuel(t *testing.T) {
	// The input is what fd_write takes: the place and size of a text, and then that text.
	const printIndex, input = 1, inbox + abi.HeaderBytes
	module := wasmtest.Module(
		function{From: "harbor", Name: "ready", Signature: takesWords(1)},
		function{From: systemModule, Name: "fd_write", Signature: systemImports["fd_write"].signature},
		function{Name: startExport, Body: ready},
		function{Name: callExport, Signature: takesWords(3), Body: code{}.I32(2).I32(int32(input)).I32(1).I32(0).Call(printIndex).Op(wasm.Drop).Op(forever...)},
	)
	for _, interpret := range []bool{false, true} {
		p, err := Start(module, Options{Interpret: interpret})
		require.NoError(t, err)
		for text, isOutOfFuel := range map[string]bool{"fatal error: out of memory": false, "still working": true} {
			piece := binary.LittleEndian.AppendUint64(nil, uint64(len(text))<<32|uint64(input+8))
			left, err := p.Run(&Request{Fuel: someFuel, Input: append(piece, text...)})
			var trap *Trap
			require.ErrorAs(t, err, &trap)
			require.Equal(t, isOutOfFuel, trap.IsOutOfFuel, text)
			require.Contains(t, trap.Reason, text)
			require.Zero(t, left)
		}
		require.NoError(t, p.Close())
	}
}
