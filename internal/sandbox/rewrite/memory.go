package rewrite

import (
	"slices"

	"harbor/internal/sandbox/wasm"
)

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
		f.out = f.out.Tee(s.to).Op(op, 0).U32(offset + Base)
		if isShared := f.popAddress(offset, &f.read, markRead); !isShared {
			f.charge(missFuel)
		}
		f.push(t)
		return
	}
	f.pop(t)
	f.out = f.out.Set(s.of(t)).Tee(s.to).Get(s.of(t)).Op(op, 0).U32(offset + Base)
	f.popAddress(offset, &f.written, mark)
}

// popAddress marks the address of the access that was just written. One with a small offset marks its base instead,
// so the fields of a struct or of a stack frame share one mark.
func (f *function) popAddress(offset uint32, marked *[]int, marking wasm.Code) (isShared bool) {
	origin := f.top().origin
	switch f.pop(wasm.I32); {
	case offset > Overhang-8:
		f.out = f.out.Get(f.spare.to).I32(int32(offset)).Op(wasm.I32Add).Op(marking...)
	case slices.Contains(*marked, origin):
		return true
	default:
		if f.out = f.out.Get(f.spare.to).Op(marking...); origin != 0 && len(*marked) < maxLocals {
			*marked = append(*marked, origin)
		}
	}
	return false
}

// addresses follows which values have been marked as addresses, since paths last met.
type addresses struct {
	// sets counts the times that each local has been set.
	sets [maxLocals]int
	// read and written hold origins.
	read, written []int
}

func (a *addresses) originOf(local uint32, isSet bool) int {
	if isSet {
		a.sets[local]++
	}
	return 1 + int(local) + maxLocals*a.sets[local]
}

func (a *addresses) forgetMarks() { a.read, a.written = a.read[:0], a.written[:0] }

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
		out = out.I32(Base).Op(wasm.I32Add).Get(length).Op(wasm.Prefixed, wasm.MemoryCopy, 0, 0).Get(from).Op(markRead...)
	} else {
		out = out.Get(length).Op(wasm.Prefixed, wasm.MemoryFill, 0)
	}

	// Most are shorter than a card, and need only the marks of their two ends.
	between := wasm.Code{}.Get(to).Op(card...).I32(1).Get(length).Op(card...).I32(1).Op(wasm.I32Add, wasm.Prefixed, wasm.MemoryFill, 0)
	f.out = out.Get(to).Op(mark...).Get(to).Get(length).Op(wasm.I32Add).Op(mark...).Get(length).Op(card...).If(between)
}
