package vm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/rewrite"
	"harbor/internal/sandbox/wasm"
	"harbor/internal/sandbox/wasm/wasmtest"
)

// Each module in this file is written to get the most time out of its fuel.

const (
	i64DivU, f64FromI64, i64FromF64, f64Mul = 0x80, 0xba, 0xb1, 0xa2
	// heap is above the inbox, and firstHelper is the index of the first function after the two that are exported.
	heap, firstHelper = 2 << 20, 4
	// These are the locals of the exported functions. The first three are i32.
	wide, fraction = 3, 4
)

func crafted(start, body code, helpers ...function) []byte {
	return wasmtest.Module(append([]function{
		{From: "harbor", Name: "ready", Signature: takesWords(1)},
		{From: "harbor", Name: "call", Signature: harborImports["call"].signature},
		{Name: startExport, Locals: []byte{wasm.I32}, Body: start.Op(ready...)},
		{Name: callExport, Signature: takesWords(3), Locals: []byte{wasm.I64, wasm.F64}, Body: body},
	}, helpers...)...)
}

func repeating(times int, step code) code {
	return code{wasm.Loop, wasm.NoResult}.Op(bytes.Repeat(step, times)...).Op(wasm.Br, 0, wasm.End)
}

// draw steps the random number in local 0, and leaves so many of its bits.
func draw(bits int32) code {
	return code{}.Get(0).I32(1664525).Op(wasm.I32Mul).I32(1013904223).Op(wasm.I32Add).Tee(0).I32(32 - bits).Op(wasm.I32ShrU)
}

// chase follows a random chain through so many places, a stride apart.
func chase(places, stride int32) []byte {
	return crafted(chains(1, places, stride), repeating(1, follow(200)))
}

// follow takes some steps along a chain, from local 0.
func follow(steps int) code {
	return code{}.Get(0).Op(bytes.Repeat(code{wasm.I32Load, 0}.U32(heap), steps)...).Set(0)
}

// chains lays out several chains side by side.
func chains(count, places, stride int32) code {
	return code{wasm.Loop, wasm.NoResult}.Get(0).I32(stride).Op(wasm.I32Mul).
		Get(0).I32(1664525).Op(wasm.I32Mul).I32(1013904223).Op(wasm.I32Add).I32(places-1).Op(wasm.I32And).
		Get(0).I32(-places).Op(wasm.I32And, wasm.I32Or).I32(stride).Op(wasm.I32Mul).Op(wasm.I32Store, 0).U32(heap).
		I32(count*places).Get(0).I32(1).Op(wasm.I32Add).Tee(0).Op(wasm.I32GtU, wasm.BrIf, 0, wasm.End)
}

// maze has 2^functions functions. Each jumps at random to one of 2^landings places, which are so many loads apart.
func maze(functions, landings int32, apart int) []byte {
	body := code(bytes.Repeat([]byte{wasm.Block, wasm.NoResult}, 1<<landings)).Get(0).I32(1<<landings-1).Op(wasm.I32And, wasm.BrTable).U32(1<<landings - 1)
	for landing := range uint32(1 << landings) {
		body = body.U32(landing)
	}
	for landing := range int32(1 << landings) {
		padding := code{}.I32(landing).Op(bytes.Repeat([]byte{wasm.I32Load, 0, 0}, apart)...).Op(wasm.Drop)
		body = body.Op(wasm.End).Get(1).If(padding).Op(wasm.Return)
	}
	helpers := slices.Repeat([]function{{Signature: takesWords(3), Body: body}}, 1<<functions)
	call := draw(functions+landings).Tee(1).I32(0).I32(0).Get(1).I32(landings).Op(wasm.I32ShrU, wasm.CallIndirect, selfIndex, 0)
	return crafted(nil, repeating(4, call), helpers...)
}

// tour calls so many functions directly, in a random order. They are so many loads apart.
func tour(functions, apart int) []byte {
	calls, helpers := stopsOfTour(functions, apart)
	return crafted(nil, repeating(1, calls), helpers...)
}

func stopsOfTour(functions, apart int) (calls code, _ []function) {
	padding := code{}.I32(0).Op(bytes.Repeat([]byte{wasm.I32Load, 0, 0}, apart)...).Op(wasm.Drop)
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(functions) {
		calls = calls.Get(0).Call(uint32(firstHelper + index))
	}
	return calls, slices.Repeat([]function{{Signature: takesWords(1), Body: code{}.Get(0).If(padding)}}, functions)
}

// guess branches on each of the upper bits of a random number.
func guess() []byte {
	step := draw(1).Op(wasm.Drop)
	for bit := range 14 {
		step = step.Get(0).I32(1 << (17 + bit)).Op(wasm.I32And).If(code{}.I64(1).SetGlobal(0))
	}
	return crafted(nil, repeating(1, step))
}

func float(value float64) code {
	return binary.LittleEndian.AppendUint64(code{wasm.F64Const}, math.Float64bits(value))
}

// chained repeats an instruction on its own result.
func chained(first code, local uint32, step code) []byte {
	use := code{}
	if local == fraction {
		use = code{wasm.BitsOfF64}
	}
	return crafted(nil, first.Set(local).Op(repeating(1, code{}.Get(local).Op(bytes.Repeat(step, 100)...).Tee(local).Op(use...).SetGlobal(0))...))
}

func copies(bits int32) []byte {
	from := code{}.I32(heap).Op(draw(bits)...).I32(heap).Op(wasm.I32Load, 0, 0, wasm.I32Add)
	return crafted(code{}.I32(0).I32(0).I32(1<<bits).Op(wasm.Prefixed, wasm.MemoryFill, 0), repeating(8, from.I32(1).Op(wasm.Prefixed, wasm.MemoryCopy, 0, 0)))
}

var slowest = []struct {
	name   string
	module func() []byte
}{
	{"empty loop", func() []byte { return crafted(nil, forever) }},
	{"host calls", func() []byte { return crafted(nil, repeating(8, show(0, 0))) }},
	{"chase in 16 KiB", func() []byte { return chase(1<<8, 64) }},
	{"chase in 256 KiB", func() []byte { return chase(1<<12, 64) }},
	{"chase by shared loads", func() []byte {
		// The second load at an address is cheap, and may be for another line of cache than the first.
		step := code{}.Get(0).I32(heap).Op(wasm.I32Add).Tee(0).Op(wasm.I32Load, 0, 64, wasm.Drop).Get(0).Op(wasm.I32Load, 0, 0).Set(0)
		return crafted(chains(1, 1<<12, 64), repeating(100, step))
	}},
	{"chase in 512 KiB", func() []byte { return chase(1<<13, 64) }},
	{"chase in 1 MiB", func() []byte { return chase(1<<14, 64) }},
	{"chase in 8 MiB", func() []byte { return chase(1<<17, 64) }},
	{"chase in one set", func() []byte { return chase(1<<9, 16<<10) }},
	{"copies in 8 MiB", func() []byte { return copies(23) }},
	{"copies in 128 KiB", func() []byte { return copies(17) }},
	{"random branches", guess},
	{"maze of 4,096 places", func() []byte { return maze(4, 8, 3) }},
	{"maze of 8,192 places", func() []byte { return maze(5, 8, 3) }},
	{"maze of 1,024 functions", func() []byte { return maze(10, 2, 10) }},
	{"maze of 262,144 places", func() []byte { return maze(10, 8, 3) }},
	{"tour of 1,000 functions", func() []byte { return tour(1000, 300) }},
	{"tour of 19,000 functions", func() []byte { return tour(19_000, 60) }},
	{"products", func() []byte { return chained(code{}.Global(0), wide, code{}.Get(wide).Op(wasm.I64Mul)) }},
	{"quotients", func() []byte { return chained(code{}.I64(-1), wide, code{}.I64(1).Op(i64DivU)) }},
	{"roots", func() []byte { return chained(float(1e300), fraction, code{wasm.F64Sqrt}) }},
	{"conversions", func() []byte { return chained(float(1e19), fraction, code{i64FromF64, f64FromI64}) }},
	{"subnormals", func() []byte { return chained(float(1e-310), fraction, float(1.0000001).Op(wasm.F64Div)) }},
	{"subnormal products", func() []byte { return chained(float(1e-310), fraction, float(1.0000001).Op(f64Mul)) }},
}

// BenchmarkSlowest reports how long each module can make a transaction's fuel last.
func BenchmarkSlowest(b *testing.B) {
	for _, test := range slowest {
		b.Run(test.name, func(b *testing.B) { timeFuel(b, test.module(), someFuel) })
	}
	// A transaction makes many calls, and each of these follows another chain. Only a hint may overrun and go on.
	b.Run("chase in hints", func(b *testing.B) {
		timeFuel(b, crafted(chains(regions, regionBytes/64, 64), repeating(1, follow(200))), someFuel/8)
	})
	b.Run("chase in wide hints", func(b *testing.B) { timeFuel(b, chase(1<<17, 64), someFuel/8) })
	b.Run("chase in many hooks", func(b *testing.B) {
		timeFuel(b, crafted(chains(regions, regionBytes/64, 64), follow(regionBytes/64)), someFuel)
	})
}

// BenchmarkSlowestWarm does the same for a block of short calls, which gets back what they pay for warm marks.
func BenchmarkSlowestWarm(b *testing.B) {
	calls, helpers := stopsOfTour(1000, 300)
	// A copy marks only the first card that it reads, so this empties the cache behind the marks' back.
	var evict code
	for from := range int32(16) {
		evict = evict.I32(1<<20).I32(12<<20+from<<17).I32(1<<17).Op(wasm.Prefixed, wasm.MemoryCopy, 0, 0)
	}
	fill := code{}.I32(12<<20).I32(1).I32(2<<20).Op(wasm.Prefixed, wasm.MemoryFill, 0)
	for name, module := range map[string][]byte{
		"chase in 256 KiB":      crafted(chains(1, 1<<12, 64), follow(1<<12)),
		"a line of each card":   crafted(chains(1, 1<<9, 512), follow(1<<9)),
		"chase in one set":      crafted(chains(1, 1<<9, 16<<10), follow(1<<9)),
		"tour":                  crafted(nil, calls, helpers...),
		"tour and chase":        crafted(chains(1, 1<<9, 16<<10), calls.Op(follow(1<<9)...), helpers...),
		"copy, tour and chase":  crafted(chains(1, 1<<12, 64).Op(fill...), evict.Op(calls...).Op(follow(1<<12)...), helpers...),
		"few marks, many calls": crafted(chains(1, 4, 512), follow(4)),
	} {
		b.Run(name, func(b *testing.B) {
			p, err := Start(module, Options{})
			require.NoError(b, err)
			var warm rewrite.Warm
			var paid int64
			for r := (&Request{Fuel: someFuel, Host: silent}); b.Loop(); {
				left, err := p.Run(r)
				require.NoError(b, err)
				paid += someFuel - left - warm.Refund(r.Footprint)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6*rewrite.FuelPerWork/float64(paid), "µs/block-work")
			require.NoError(b, p.Close())
		})
	}
}

const regions, regionBytes = 56, 256 << 10

// timeFuel spends the fuel in calls that each have a limit. The first finds the processor's caches full of something else.
func timeFuel(b *testing.B, module []byte, limit int64) {
	p, err := Start(module, Options{})
	require.NoError(b, err)
	var took []time.Duration
	var total time.Duration
	var counted int64
	var warm rewrite.Warm
	other := make([]byte, 128<<20)
	for b.Loop() {
		for at := 0; at < len(other); at += 64 {
			other[at]++
		}
		began := time.Now()
		for call, fuel := 0, int64(someFuel); fuel > 0; call++ {
			var left int64
			r := &Request{Entry: abi.Entry(call % regions * regionBytes), Fuel: min(fuel, limit), Host: silent}
			left, err = p.Run(r)
			fuel, counted = fuel-(r.Fuel-left), counted+r.Fuel-left-warm.Refund(r.Footprint)
		}
		took = append(took, time.Since(began))
		total += took[len(took)-1]
		require.ErrorContains(b, err, outOfFuel)
	}
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "median-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1e3, "most-ms")
	b.ReportMetric(total.Seconds()*1e6*rewrite.FuelPerWork/float64(counted), "µs/block-work")
	require.NoError(b, p.Close())
}

var silent = hostFunc(func([]byte) []byte { return nil })

// The benchmark's times rest on this: a call that outgrows the caches gets through little of its fuel.
func TestACallThatOutgrowsTheCachesIsStoppedEarly(t *testing.T) {
	const functions = 4000
	var calls code
	for index := range uint32(functions) {
		calls = calls.Call(firstHelper + index)
	}
	loads := func(bits int32) code { return bytes.Repeat(draw(bits).Op(wasm.I32Load, 0, 0, wasm.Drop), 1000) }
	for name, pair := range map[string][2]code{
		"data": {loads(16), loads(23)},
		"code": {bytes.Repeat(code{}.Call(firstHelper), functions), calls},
	} {
		var turns [2][2]int
		for i := range 4 {
			engine, size := i/2, i%2
			helpers := slices.Repeat([]function{{Body: code{wasm.Return}}}, functions)
			p, err := Start(crafted(nil, repeating(1, show(0, 0).Op(pair[size]...)), helpers...), Options{Interpret: engine == 1})
			require.NoError(t, err)
			_, err = p.Run(&Request{Fuel: someFuel, Host: hostFunc(func([]byte) []byte { turns[engine][size]++; return nil })})
			require.ErrorContains(t, err, outOfFuel)
			require.NoError(t, p.Close())
		}
		require.Equal(t, turns[0], turns[1], name)
		require.Greater(t, turns[0][0], 20*turns[0][1], name)
	}
}

func TestThePricesOfAFootprintAndOfACallOfTheHostAreHarborsRules(t *testing.T) {
	for steps, price := range map[int]int64{10: 16_818, 900: 5_538_238} {
		for _, interpret := range []bool{false, true} {
			p, err := Start(crafted(chains(1, 1024, 512), follow(steps).Op(show(0, 100)...)), Options{Interpret: interpret})
			require.NoError(t, err)
			left, err := p.Run(&Request{Fuel: someFuel, Host: silent})
			require.NoError(t, errors.Join(err, p.Close()))
			assert.Equal(t, price, someFuel-left, "%d steps", steps)
		}
	}
}

func TestABlockPaysMoreForFloatsOnBothEnginesEvenIfTheCallIsStopped(t *testing.T) {
	products := float(1).Op(bytes.Repeat(float(1).Op(f64Mul), 100)...).Op(wasm.Drop)
	for _, end := range []code{nil, {wasm.Unreachable}} {
		for _, interpret := range []bool{false, true} {
			p, err := Start(crafted(products, slices.Concat(products, end)), Options{Interpret: interpret})
			require.NoError(t, err)
			for range 2 {
				r := &Request{Fuel: someFuel}
				_, err = p.Run(r)
				require.Equal(t, end != nil, err != nil)
				require.EqualValues(t, -100*64, new(rewrite.Warm).Refund(r.Footprint))
			}
			require.NoError(t, p.Close())
		}
	}
}
