package wasm

// Numeric has the signature of each instruction of one byte that only computes. It is zero for any other.
var Numeric = func() (all [256]Signature) {
	compare := func(t byte) Signature { return Takes(t, t).Gives(I32) }
	binary := func(t byte) Signature { return Takes(t, t).Gives(t) }
	op := I32Eqz
	// These follow the specification's order of instructions.
	for _, run := range []struct {
		count int
		Signature
	}{
		{1, convert(I32, I32)}, {10, compare(I32)}, {1, convert(I64, I32)}, {10, compare(I64)}, {6, compare(F32)}, {6, compare(F64)},
		{3, convert(I32, I32)}, {15, binary(I32)}, {3, convert(I64, I64)}, {15, binary(I64)},
		{7, convert(F32, F32)}, {7, binary(F32)}, {7, convert(F64, F64)}, {7, binary(F64)},
		{1, convert(I64, I32)}, {2, convert(F32, I32)}, {2, convert(F64, I32)},
		{2, convert(I32, I64)}, {2, convert(F32, I64)}, {2, convert(F64, I64)},
		{2, convert(I32, F32)}, {2, convert(I64, F32)}, {1, convert(F64, F32)},
		{2, convert(I32, F64)}, {2, convert(I64, F64)}, {1, convert(F32, F64)},
		{1, convert(F32, I32)}, {1, convert(F64, I64)}, {1, convert(I32, F32)}, {1, convert(I64, F64)},
		{2, convert(I32, I32)}, {3, convert(I64, I64)},
	} {
		for range run.count {
			all[op] = run.Signature
			op++
		}
	}
	return all
}()

// Saturating has the signatures of the first Prefixed instructions, which turn floats into integers.
var Saturating = [...]Signature{
	convert(F32, I32), convert(F32, I32), convert(F64, I32), convert(F64, I32),
	convert(F32, I64), convert(F32, I64), convert(F64, I64), convert(F64, I64),
}

func convert(from, to byte) Signature { return Takes(from).Gives(to) }
