package vm

import (
	"bytes"
	"errors"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/rewrite"
	"harbor/internal/sandbox/wasm"
	"harbor/internal/sandbox/wasm/wasmtest"
)

type (
	code     = wasm.Code
	function = wasmtest.Function
)

const readyIndex, callIndex, selfIndex, inbox, someFuel = 0, 1, 3, 1 << 20, 10_000_000

var (
	ready   = code{}.I32(inbox).Call(readyIndex)
	forever = code{wasm.Loop, wasm.NoResult, wasm.Br, 0, wasm.End}
)

func guestOf(start, body code, further ...function) []byte {
	return wasmtest.Module(append([]function{
		{From: "harbor", Name: "ready", Signature: takesWords(1)},
		{From: "harbor", Name: "call", Signature: harborImports["call"].signature},
		{Name: startExport, Body: start}, {Name: callExport, Signature: takesWords(3), Body: body},
	}, further...)...)
}

// show has a guest show the host some of its memory, and take the reply in the same place.
func show(at, size int32) code {
	return code{}.I32(0).I32(at).I32(size).I32(0).I32(0).I32(0).I32(0).I32(at).I32(size).Call(callIndex).Op(wasm.Drop)
}

type hostFunc func(shown []byte) []byte

func (f hostFunc) Serve(_ abi.Call, a, _, _ []byte, _ *int64) ([]byte, error) { return f(a), nil }

func start(t *testing.T, body code, interpret bool) *Program {
	p, err := Start(guestOf(ready, body), Options{Interpret: interpret})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, p.Close()) })
	return p
}

func TestAModuleWithTheWrongInterfaceOrStartIsRefused(t *testing.T) {
	importing := func(imports ...function) []byte {
		return wasmtest.Module(append(imports, function{Name: startExport}, function{Name: callExport, Signature: takesWords(3)})...)
	}
	unknown := func(words int) function {
		return function{From: systemModule, Name: "sock_send", Signature: takesWords(words).Gives(wasm.I32)}
	}
	for reason, module := range map[string][]byte{
		"it is no Harbor application":                   wasmtest.Module(function{Name: startExport}, function{Name: callExport}),
		`"ready" from "env", which Harbor lacks`:        importing(function{From: "env", Name: "ready"}),
		`it imports "ready" as () -> (), not (i32) -> `: importing(function{From: "harbor", Name: "ready"}),
		`it imports "fd_write" as () -> (i32), not`:     importing(function{From: systemModule, Name: "fd_write", Signature: wasm.Takes().Gives(wasm.I32)}),
		`it imports "sock_send" as (i32, i32)`:          importing(unknown(1), unknown(2)),
		"does not call cli.Main":                        guestOf(nil, nil),
		"does not reach cli.Main: it ran out of fuel":   guestOf(code{wasm.Loop, wasm.NoResult, wasm.Br, 0}.Op(make(code, 1000)...).Op(wasm.End), nil),
		"it used the ledger too soon":                   guestOf(show(0, 0), nil),
		"an address outside its memory":                 guestOf(code{}.I32(rewrite.MemoryBytes-1).Call(readyIndex), nil),
	} {
		_, err := Start(module, Options{})
		require.ErrorAs(t, err, new(wasm.Refusal), reason)
		require.ErrorContains(t, err, reason)
	}
}

func TestATrapIsTheSameOnBothEnginesAndLeavesNothingBehind(t *testing.T) {
	fill := func(at, size int32) code {
		return code{}.I32(at).I32(7).I32(size).Op(wasm.Prefixed, wasm.MemoryFill, 0)
	}
	recurse := func() code { return code{}.I32(0).I32(0).I32(0).Call(selfIndex) }
	// Each frame of this one keeps 20,000 values across its call.
	wide := code(bytes.Repeat(code{}.Get(0).Op(wasm.I64Load, 0, 0), 20_000)).Op(recurse()...).Op(bytes.Repeat([]byte{wasm.I64Add}, 19_999)...).SetGlobal(0)
	everyCard := code{wasm.Loop, wasm.NoResult}.Get(0).I32(1).Op(wasm.I32Store8, 0, 0).
		I32(rewrite.MemoryBytes).Get(0).I32(1024).Op(wasm.I32Add).Tee(0).Op(wasm.I32GtU, wasm.BrIf, 0, wasm.End)
	for _, test := range []struct {
		reason string
		body   code
	}{
		{outOfFuel, forever}, {outOfFuel, everyCard}, {outOfFuel, fill(0, rewrite.MemoryBytes).Op(fill(0, rewrite.MemoryBytes)...)},
		{"nested too deeply", recurse()}, {"nested too deeply", wide},
		{"out of bounds", code{}.I32(-rewrite.Base).I32(0).Op(wasm.I32Store8, 0, 0)},
		{"out of bounds", code{}.I32(0).I32(0).Op(wasm.I32Store8, 0).U32(1<<32 - rewrite.Base)},
		{"out of bounds", fill(rewrite.MemoryBytes-4, 8)}, {"unreachable", fill(-rewrite.Base, 8)},
		{"divide by zero", code{}.I64(1).I64(0).Op(wasm.I64RemS, wasm.Drop)},
		{"type mismatch", code{}.I32(0).Op(wasm.CallIndirect, 2, 0)}, {"invalid table access", code{}.I32(1).Op(wasm.CallIndirect, 2, 0)},
		{"outside its memory", show(-8, 16)}, {"called cli.Main again", ready},
	} {
		var left [2]int64
		for engine := range left {
			// The store lies across two cards.
			p := start(t, code{}.I32(2044).I64(-1).Op(wasm.I64Store, 0, 0).I64(5).SetGlobal(0).Op(test.body...), engine == 1)
			var err error
			left[engine], err = p.Run(&Request{Fuel: someFuel, Input: []byte("input")})
			require.ErrorAs(t, err, new(*Trap))
			require.ErrorContains(t, err, test.reason)
			image, rest := p.idle[0].memory[:len(p.image.memory.bytes)], p.idle[0].memory[len(p.image.memory.bytes):]
			require.True(t, bytes.Equal(p.image.memory.bytes, image) && bytes.Count(rest, []byte{0}) == len(rest), test.reason)
			require.Zero(t, p.idle[0].variables[0].Get())
		}
		require.Equal(t, left[0], left[1], test.reason)
	}
}

func TestCallsAtOnceEachStartFromTheImage(t *testing.T) {
	// The start erases some of the module's data, which a new instance must not bring back.
	p, err := Start(guestOf(code{}.I32(2).I32(0).Op(wasm.I32Store, 0, 0).Op(ready...), show(0, 4)), Options{})
	require.NoError(t, err)
	for range 2 {
		var inside, calls sync.WaitGroup
		inside.Add(2 * maxIdle)
		for range 2 * maxIdle {
			calls.Go(func() {
				_, err := p.Run(&Request{Fuel: someFuel, Host: hostFunc(func(shown []byte) []byte {
					assert.Equal(t, "da\x00\x00", string(shown))
					inside.Done()
					inside.Wait()
					return []byte("gone")
				})})
				assert.NoError(t, err)
			})
		}
		calls.Wait()
		require.Len(t, p.idle, maxIdle)
	}
	require.NoError(t, p.Close())
}

type diskFault struct{ error }

func (diskFault) NodeFault() {}

func faultOf(run func()) (fault app.Fault) {
	defer func() { fault, _ = recover().(app.Fault) }()
	run()
	return nil
}

func TestAFaultOfTheHostIsNeverAResult(t *testing.T) {
	for _, interpret := range []bool{false, true} {
		disk := diskFault{errors.New("the disk has failed")}
		p, err := Start(guestOf(ready, show(0, 0)), Options{Interpret: interpret})
		require.NoError(t, err)
		panicking := func(cause any) func() {
			return func() { _, _ = p.Run(&Request{Fuel: someFuel, Host: hostFunc(func([]byte) []byte { panic(cause) })}) }
		}
		require.Equal(t, disk, faultOf(panicking(disk)))
		require.ErrorContains(t, app.CatchSandboxFault(panicking("a bug")), "the sandbox has failed: a bug")
		require.Empty(t, p.idle, "an instance that was not reset is not used again")
		require.NoError(t, p.Close())
		require.ErrorContains(t, app.CatchSandboxFault(panicking(nil)), "closed", "no instance can be made")
	}
}

func TestALongCallLetsGoCollectGarbage(t *testing.T) {
	// The guest spins until its first byte is erased, which happens only after a collection.
	p := start(t, show(0, 1).Op(wasm.Loop, wasm.NoResult).I32(0).Op(wasm.I32Load, 0, 0).I32(0xff).Op(wasm.I32And, wasm.BrIf, 0, wasm.End), false)
	var collector sync.WaitGroup
	defer collector.Wait()
	_, err := p.Run(&Request{Fuel: 1e12, Host: hostFunc(func(shown []byte) []byte {
		collector.Go(func() {
			runtime.GC()
			runtime.GC()
			shown[0] = 0
		})
		return nil
	})})
	require.NoError(t, err)
}

func TestAProgramThatNobodyHoldsIsFreed(t *testing.T) {
	p, err := Start(guestOf(ready, show(0, 0)), Options{})
	require.NoError(t, err)
	_, err = p.Run(&Request{Fuel: someFuel, Host: silent})
	require.NoError(t, err)
	guest := p.idle[0].guest
	require.Eventually(t, func() bool {
		runtime.GC()
		return guest.IsClosed()
	}, time.Minute, 10*time.Millisecond)
}
