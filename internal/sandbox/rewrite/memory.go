package rewrite

import "harbor/internal/sandbox/wasm"

// accessed has the type that each load and store moves, from wasm.I32Load on.
var accessed = [...]byte{
	wasm.I32, wasm.I64, wasm.F32, wasm.F64, wasm.I32, wasm.I32, wasm.I32, wasm.I32, wasm.I64, wasm.I64, wasm.I64, wasm.I64, wasm.I64, wasm.I64,
	wasm.I32, wasm.I64, wasm.F32, wasm.F64, wasm.I32, wasm.I32, wasm.I64, wasm.I64, wasm.I64,
}

var (
	// card turns the guest's address on the stack into that of its mark, and mark sets that.
	card = wasm.Code{}.I32(CardShift).Op(wasm.I32ShrU)
	mark = wasm.Code{}.Op(card...).I32(1).Op(wasm.I32Store8, 0, 0)
)

// access adds Base to the offset of a load or a store. WebAssembly adds offsets without wrapping around, so no
// address reaches the marks.
func (f *function) access(op byte) {
	t, s := accessed[op-wasm.I32Load], &f.spare
	alignment, offset := f.r.U32(), min(f.r.U32(), MemoryBytes)
	wasm.Need(alignment <= 3, "an access names another memory")
	if op < wasm.I32Store {
		f.pop(wasm.I32)
		f.push(t)
		f.out = f.out.Op(op, 0).U32(offset + Base)
		return
	}
	f.pop(t)
	f.pop(wasm.I32)
	f.out = f.out.Set(s.of(t)).Tee(s.to).Get(s.of(t)).Op(op, 0).U32(offset + Base).
		Get(s.to).I32(int32(offset)).Op(wasm.I32Add).Op(mark...)
}

// size makes the memory look full-grown.
func (f *function) size(op byte) {
	wasm.Need(f.r.Byte() == 0, "an access names another memory")
	if op == wasm.MemorySize {
		f.out = f.out.I32(MemoryBytes / wasm.PageBytes)
	} else {
		f.pop(wasm.I32)
		f.out = f.out.Op(wasm.Drop).I32(-1)
	}
	f.push(wasm.I32)
}

// bulk rewrites memory.copy or memory.fill, for which from is the byte to fill with.
func (f *function) bulk(isCopy bool) {
	wasm.Need(f.r.Byte() == 0 && (!isCopy || f.r.Byte() == 0), "an access names another memory")
	f.apply(wasm.Takes(wasm.I32, wasm.I32, wasm.I32))
	f.charge(bulkFuel)
	to, from, length := f.spare.to, f.spare.from, f.spare.i32

	// After this check, adding Base cannot wrap around.
	out := f.out.Set(length).Set(from).Tee(to).Get(length).Op(wasm.I32Or)
	if isCopy {
		out = out.Get(from).Op(wasm.I32Or)
	}
	out = out.I32(2 * MemoryBytes).Op(wasm.I32GtU).If(trap)

	out = out.Global(f.fuel()).Get(length).I32(bulkShift).Op(wasm.I32ShrU, wasm.I64ExtendU, wasm.I64Sub).SetGlobal(f.fuel()).
		Global(f.fuel()).Global(f.reserve()).Op(wasm.I64Add).I64(0).Op(wasm.I64LtS).If(trap)

	if out = out.Get(to).I32(Base).Op(wasm.I32Add).Get(from); isCopy {
		out = out.I32(Base).Op(wasm.I32Add).Get(length).Op(wasm.Prefixed, wasm.MemoryCopy, 0, 0)
	} else {
		out = out.Get(length).Op(wasm.Prefixed, wasm.MemoryFill, 0)
	}

	// Most are shorter than a card, and need only the marks of their two ends.
	between := wasm.Code{}.Get(to).Op(card...).I32(1).Get(length).Op(card...).I32(1).Op(wasm.I32Add, wasm.Prefixed, wasm.MemoryFill, 0)
	f.out = out.Get(to).Op(mark...).Get(to).Get(length).Op(wasm.I32Add).Op(mark...).Get(length).Op(card...).If(between)
}
