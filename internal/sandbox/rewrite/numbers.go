package rewrite

import "harbor/internal/sandbox/wasm"

// wazero 1.12.0 miscompiles remainders on arm64, and a select of floats on amd64. No rewritten module has either.

func (f *function) numeric(op byte) {
	const nan32, nan64 = 0x7fc << 20, 0x7ff8 << 48
	f.apply(wasm.Numeric[op])
	switch s := &f.spare; {
	case op >= wasm.F32Ceil && op <= wasm.F32Max, op == wasm.F32Demote:
		// Only a NaN differs from itself.
		f.out = f.out.Op(op).Tee(s.f32).Op(wasm.BitsOfF32).I32(nan32).Get(s.f32).Get(s.f32).Op(wasm.F32Eq, wasm.Select, wasm.F32OfBits)
		f.countFloat()
	case op >= wasm.F64Ceil && op <= wasm.F64Max, op == wasm.F64Promote:
		f.out = f.out.Op(op).Tee(s.f64).Op(wasm.BitsOfF64).I64(nan64).Get(s.f64).Get(s.f64).Op(wasm.F64Eq, wasm.Select, wasm.F64OfBits)
		f.countFloat()
	case op == wasm.I32RemS, op == wasm.I32RemU:
		// This is a - a/b*b. Dividing by -1 can trap where the remainder may not, and 1 leaves the same remainder.
		a, b := s.to, s.from
		if f.out = f.out.Set(b).Tee(a).Get(a); op == wasm.I32RemS {
			f.out = f.out.I32(1).Get(b).Get(b).I32(-1).Op(wasm.I32Eq, wasm.Select).Set(b)
		}
		f.out = f.out.Get(b).Op(op-wasm.I32RemS+wasm.I32DivS).Get(b).Op(wasm.I32Mul, wasm.I32Sub)
	case op == wasm.I64RemS, op == wasm.I64RemU:
		a, b := s.i64, s.other64
		if f.out = f.out.Set(b).Tee(a).Get(a); op == wasm.I64RemS {
			f.out = f.out.I64(1).Get(b).Get(b).I64(-1).Op(wasm.I64Eq, wasm.Select).Set(b)
		}
		f.out = f.out.Get(b).Op(op-wasm.I64RemS+wasm.I64DivS).Get(b).Op(wasm.I64Mul, wasm.I64Sub)
	default:
		f.keep()
	}
}

func (f *function) countFloat() {
	f.out = f.out.Global(f.floats()).I64(1).Op(wasm.I64Add).SetGlobal(f.floats())
}

// choose rewrites a select of floats as one of their bits.
func (f *function) choose() {
	f.pop(wasm.I32)
	t := f.pop(f.pop(anyType))
	f.push(t)
	byBits := func(toBits, back byte) {
		condition, second := f.spare.i32, f.spare.of(t)
		f.out = f.out.Set(condition).Set(second).Op(toBits).Get(second).Op(toBits).Get(condition).Op(wasm.Select, back)
	}
	switch t {
	case wasm.F32:
		byBits(wasm.BitsOfF32, wasm.F32OfBits)
	case wasm.F64:
		byBits(wasm.BitsOfF64, wasm.F64OfBits)
	default:
		f.keep()
	}
}
