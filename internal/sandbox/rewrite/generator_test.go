package rewrite

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"harbor/internal/sandbox/wasm"
	"harbor/internal/sandbox/wasm/wasmtest"
)

// A generator makes random functions that are valid and that end. Each takes two values of every type.
type generator struct {
	*rand.Rand
	// showsNaN is set once the function can tell one NaN from another.
	showsNaN bool
}

func newGenerator(seed uint64) *generator { return &generator{Rand: rand.New(rand.NewPCG(seed, 1))} }

func (g *generator) anyType() byte       { return byte(wasm.I32 - g.IntN(4)) }
func (g *generator) local(t byte) uint32 { return 2*uint32(wasm.I32-t) + g.Uint32N(2) }

func (g *generator) function(name string) wasmtest.Function {
	t := g.anyType()
	g.showsNaN = false
	takes := wasm.Takes(wasm.I32, wasm.I32, wasm.I64, wasm.I64, wasm.F32, wasm.F32, wasm.F64, wasm.F64)
	return wasmtest.Function{Name: name, Signature: takes.Gives(t), Body: g.expression(t, 1+g.IntN(5))}
}

func (g *generator) arguments(s wasm.Signature) (values []uint64) {
	for _, t := range []byte(s.Params) {
		values = append(values, g.value(t))
	}
	return values
}

// value favours the edges of each type.
func (g *generator) value(t byte) uint64 {
	whole := [...]uint64{g.Uint64N(70), 1 << g.IntN(64), math.MaxUint64, 1 << 31, 1 << 63, -g.Uint64N(5000), g.Uint64(), g.Uint64()}[g.IntN(8)]
	float := [...]float64{0, -1, math.Inf(1), float64(g.IntN(1000)) / 8, float64(g.Int64())}[g.IntN(5)]
	switch isPlain := g.IntN(4) > 0; {
	case t == wasm.F64 && isPlain:
		return math.Float64bits(float)
	case t == wasm.F32 && isPlain:
		return uint64(math.Float32bits(float32(float)))
	case t == wasm.I32, t == wasm.F32:
		return uint64(uint32(whole))
	}
	return whole
}

func (g *generator) constant(t byte) code {
	switch value := g.value(t); t {
	case wasm.I32:
		return code{}.I32(int32(value))
	case wasm.I64:
		return code{}.I64(int64(value))
	case wasm.F32:
		return binary.LittleEndian.AppendUint32(code{wasm.F32Const}, uint32(value))
	default:
		return binary.LittleEndian.AppendUint64(code{wasm.F64Const}, value)
	}
}

func (g *generator) expression(t byte, depth int) code {
	sub := func(t byte) code { return g.expression(t, depth-1) }
	address := func() code { return sub(wasm.I32).I32(0xfff).Op(wasm.I32And) }
	switch choice := g.IntN(16); {
	case depth == 0 && choice < 11:
		return code{}.Get(g.local(t))
	case depth == 0:
		return g.constant(t)
	case choice < 2:
		return sub(t).Op(sub(t)...).Op(sub(wasm.I32)...).Op(wasm.Select)
	case choice == 2:
		return sub(wasm.I32).Op(wasm.If, t).Op(sub(t)...).Op(wasm.Else).Op(sub(t)...).Op(wasm.End)
	case choice == 3:
		return code{wasm.Block, t, wasm.Loop, t}.Op(sub(t)...).Op(sub(wasm.I32)...).Op(wasm.BrIf, 1).Tee(g.local(t)).Op(wasm.End, wasm.End)
	case choice == 4:
		store := byte(wasm.I32Store + g.IntN(9))
		stored := accessed[store-wasm.I32Load]
		g.showsNaN = g.showsNaN || stored <= wasm.F32
		return address().Op(sub(stored)...).Op(store, 0).U32(g.Uint32N(3000)).Op(sub(t)...)
	case choice == 6:
		// Accesses at one local share their marks, unless it was set in between or they are on different paths.
		base := g.local(wasm.I32)
		store := func() code { return code{}.Get(base).I64(-1).Op(wasm.I64Store, 0).U32(g.Uint32N(Overhang + 8)) }
		move := code{}.I32(g.Int32N(8192)).Set(base)
		condition := code{}.Get(g.local(wasm.I64)).Op(wasm.I32Wrap).I32(1).Op(wasm.I32And)
		between := []code{nil, move, slices.Clone(condition).If(move), slices.Concat(move, condition).If(store())}[g.IntN(4)]
		return address().Set(base).Op(store()...).Op(between...).Op(store()...).Op(sub(t)...)
	case choice == 5:
		bulk := []code{{wasm.MemoryCopy, 0, 0}, {wasm.MemoryFill, 0}}[g.IntN(2)]
		return address().Op(address()...).Op(address()...).Op(wasm.Prefixed).Op(bulk...).Op(sub(t)...)
	}
	for {
		op := byte(g.IntN(256))
		signature, instruction := wasm.Numeric[op], code{op}
		if int(op) < len(wasm.Saturating) {
			signature, instruction = wasm.Saturating[op], code{wasm.Prefixed, op}
		}
		if op >= wasm.I32Load && op < wasm.I32Store && accessed[op-wasm.I32Load] == t {
			return address().Op(op, 0).U32(g.Uint32N(3000))
		}
		if signature.Results == string([]byte{t}) {
			const copySign32, copySign64 = wasm.F32Max + 1, wasm.F64Max + 1
			g.showsNaN = g.showsNaN || op == wasm.BitsOfF32 || op == wasm.BitsOfF64 || op == copySign32 || op == copySign64
			var operands code
			for _, t := range []byte(signature.Params) {
				operands = operands.Op(sub(t)...)
			}
			return operands.Op(instruction...)
		}
	}
}
