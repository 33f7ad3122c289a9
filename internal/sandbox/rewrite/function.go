package rewrite

import (
	"bytes"

	"harbor/internal/sandbox/wasm"
)

// A function is one that is being rewritten.
type function struct {
	*rewriter
	checker
	meter
	r wasm.Reader
	// pieceEnd is how long r will be when the next piece of code begins.
	pieceEnd int
	addresses
	// start is r as it was before the instruction that is being read.
	start  wasm.Reader
	out    wasm.Code
	locals []byte
	spare  spare
	loops  int
	// weight is what a call takes of StackRoom. It leaves out edges, the places that branches lead to, on each of
	// which a compiler may copy every local to a new place in the frame.
	weight, edges int64
}

// spare has the locals that the added code uses. Only stack keeps its value from one instruction to the next.
type spare struct{ to, from, i32, i64, other64, stack, f32, f64 uint32 }

func (s *spare) of(t byte) uint32 {
	return [...]uint32{s.i32, s.i64, s.f32, s.f64}[wasm.I32-t]
}

func (w *rewriter) function(signature wasm.Signature, body wasm.Reader) wasm.Code {
	if len(body) > maxFunctionBytes {
		wasm.Refuse("it has %d bytes, and the limit is %d", len(body), maxFunctionBytes)
	}
	f := function{rewriter: w, r: body, pieceEnd: len(body), locals: []byte(signature.Params), out: make(wasm.Code, 0, 2*len(body))}
	declarations, result := f.declareLocals(), byte(wasm.NoResult)
	if signature.Results != "" {
		result = signature.Results[0]
	}
	f.begin(false)
	f.charge(callFuel + int64(len(f.locals))/localsPerFuel)
	for f.open(wasm.Block, result, 0); len(f.blocks) > 0; f.weight++ {
		f.start = f.r
		f.instruction(f.r.Byte())
	}
	wasm.Need(len(f.r) == 0, "bytes follow the end")
	w.DeepestStack = max(w.DeepestStack, (f.weight+f.edges*int64(len(f.locals)))*StackRoom/max(f.weight, minFrame))
	return f.metered(declarations)
}

func (f *function) declareLocals() wasm.Code {
	groups := f.r.Count(maxLocals, "locals")
	out := wasm.Code{}.U32(groups + 4)
	for range groups {
		count, t := f.r.Count(maxLocals, "locals"), f.r.Type()
		if f.locals = append(f.locals, bytes.Repeat([]byte{t}, int(count))...); len(f.locals) > maxLocals {
			wasm.Refuse("it has %d locals, and the limit is %d", len(f.locals), maxLocals)
		}
		out = out.U32(count).Op(t)
	}
	n := uint32(len(f.locals))
	f.spare = spare{n, n + 1, n + 2, n + 3, n + 4, n + 5, n + 6, n + 7}
	return out.Op(3, wasm.I32, 3, wasm.I64, 1, wasm.F32, 1, wasm.F64)
}

// keep writes the instruction as it was read.
func (f *function) keep() { f.out = f.out.Op(f.start[:len(f.start)-len(f.r)]...) }

func (f *function) instruction(op byte) {
	if op != wasm.Block && op != wasm.End && op != wasm.Else {
		f.markCode()
	}
	switch f.charge(fuelOf(op)); {
	case op >= wasm.Block && op <= wasm.Else, op == wasm.End:
		f.structure(op)
	case op == wasm.Unreachable, op >= wasm.Br && op <= wasm.Return:
		f.branch(op)
	case op == wasm.Call, op == wasm.CallIndirect:
		f.call(op)
	case op >= wasm.LocalGet && op <= wasm.GlobalSet:
		f.variable(op)
	case op >= wasm.I32Load && op <= wasm.I64Store32:
		f.access(op)
	case op == wasm.MemorySize, op == wasm.MemoryGrow:
		f.size(op)
	case op >= wasm.I32Const && op <= wasm.F64Const:
		f.push(constant(op, &f.r))
		f.keep()
	case op == wasm.I32Wrap:
		origin := f.top().origin
		f.numeric(op)
		f.top().origin = origin
	case wasm.Numeric[op].Results != "":
		f.numeric(op)
	case op == wasm.Select:
		f.choose()
	case op == wasm.Drop:
		f.pop(anyType)
		f.keep()
	case op == wasm.Prefixed:
		f.prefixed(f.r.U32())
	case op != wasm.Nop:
		wasm.Refuse("instruction %#x is not allowed", op)
	}
}

func (f *function) prefixed(op uint32) {
	switch {
	case op < uint32(len(wasm.Saturating)):
		f.apply(wasm.Saturating[op])
		f.charge(slowestFuel)
		f.out = f.out.Op(wasm.Prefixed, byte(op))
	case op == wasm.MemoryCopy, op == wasm.MemoryFill:
		f.bulk(op == wasm.MemoryCopy)
	default:
		wasm.Refuse("instruction %#x %d is not allowed", wasm.Prefixed, op)
	}
}

func (f *function) structure(op byte) {
	if op != wasm.Block && op != wasm.If {
		// Another path leads here.
		f.pieceEnd += landingBytes
		f.forgetMarks()
	}
	switch op {
	case wasm.Else:
		b := f.close()
		wasm.Need(b.op == wasm.If, "an else has no if")
		f.open(op, b.result, b.outer)
		f.keep()
		f.begin(false)
	case wasm.End:
		b := f.close()
		wasm.Need(b.op != wasm.If || b.result == wasm.NoResult, "an if with a result has no else")
		f.push(b.result)
		// Where paths meet, a compiler may give every local a new place in the frame.
		f.weight += int64(len(f.locals))
		if f.keep(); b.op == wasm.If || b.op == wasm.Else {
			f.current = b.outer
		} else {
			f.begin(false)
		}
	default:
		result := f.r.Byte()
		wasm.Need(result == wasm.NoResult || wasm.IsNumber(result), "a block may give only one number")
		if op == wasm.If {
			f.pop(wasm.I32)
		}
		f.open(op, result, f.current)
		if f.keep(); op != wasm.Block {
			f.begin(op == wasm.Loop)
		}
		if op == wasm.Loop {
			if f.loops++; f.loops > maxLoops {
				wasm.Refuse("it has over %d loops", maxLoops)
			}
		}
	}
}

// target is the checker's, and counts the edge.
func (f *function) target(r *wasm.Reader) byte {
	f.edges++
	return f.checker.target(r)
}

func (f *function) branch(op byte) {
	switch op {
	case wasm.Br:
		f.pop(f.target(&f.r))
	case wasm.BrIf:
		f.pop(wasm.I32)
		f.push(f.pop(f.target(&f.r)))
	case wasm.BrTable:
		others, carried := f.r.U32(), f.target(&f.r)
		for range others {
			wasm.Need(f.target(&f.r) == carried, "the targets of a branch differ in type")
		}
		f.pop(wasm.I32)
		f.pop(carried)
	case wasm.Return:
		f.pop(f.blocks[0].result)
	}
	if f.keep(); op != wasm.BrIf {
		f.leave()
	}
}

func (f *function) call(op byte) {
	if op == wasm.Call {
		f.apply(f.functions[f.r.Index(len(f.functions), "function")])
	} else {
		f.pop(wasm.I32)
		f.apply(f.types[f.r.Index(len(f.types), "type")])
		wasm.Need(f.r.U32() == 0 && f.hasTable, "a call names a table that is not declared")
	}
	// The callee reads its room from the global, so nothing has to be given back on return.
	f.out = f.out.Get(f.spare.stack).SetGlobal(f.stack())
	f.keep()
}

func (f *function) variable(op byte) {
	var t byte
	var origin int
	if op < wasm.GlobalGet {
		local := f.r.Index(len(f.locals), "local")
		t, origin = f.locals[local], f.originOf(local, op != wasm.LocalGet)
	} else {
		g := f.globals[f.r.Index(len(f.globals), "global")]
		wasm.Need(g.isMutable || op == wasm.GlobalGet, "it sets a constant")
		t = g.t
	}
	if op != wasm.LocalGet && op != wasm.GlobalGet {
		f.pop(t)
	}
	if op != wasm.LocalSet && op != wasm.GlobalSet {
		f.push(t)
		f.top().origin = origin
	}
	f.keep()
}
