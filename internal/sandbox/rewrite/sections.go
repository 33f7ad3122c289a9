package rewrite

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"harbor/internal/sandbox/wasm"
)

// A rewriter knows what the original has declared so far. What it adds comes after those declarations, and it
// checks every index against them, so the guest can name nothing that was added.
type rewriter struct {
	*Module
	types []wasm.Signature
	// functions starts with the imports.
	functions []wasm.Signature
	globals   []global
	hasTable  bool
	table     uint32
}

type global struct {
	t         byte
	isMutable bool
}

func (w *rewriter) fuel() uint32    { return uint32(len(w.globals)) }
func (w *rewriter) reserve() uint32 { return w.fuel() + 1 }
func (w *rewriter) stack() uint32   { return w.fuel() + 2 }
func (w *rewriter) floats() uint32  { return w.fuel() + 3 }
func (w *rewriter) refuel() uint32  { return uint32(len(w.functions)) }

type section struct {
	id      byte
	rewrite func(*rewriter, *wasm.Reader) wasm.Code
	// needed names what a module lacks without the section, if it may not.
	needed string
}

// sections are in the order in which a module has them.
var sections = []section{
	{wasm.TypeSection, (*rewriter).typeSection, "types"},
	{wasm.ImportSection, (*rewriter).importSection, ""},
	{wasm.FunctionSection, (*rewriter).functionSection, "functions"},
	{wasm.TableSection, (*rewriter).tableSection, ""},
	{wasm.MemorySection, (*rewriter).memorySection, "memory"},
	{wasm.GlobalSection, (*rewriter).globalSection, "globals"},
	{wasm.ExportSection, (*rewriter).exportSection, "exports"},
	{wasm.ElementSection, (*rewriter).elementSection, ""},
	{wasm.CodeSection, (*rewriter).codeSection, "code"},
	{wasm.DataSection, (*rewriter).dataSection, ""},
}

func (w *rewriter) rewrite(original []byte) {
	if len(original) > MaxModuleBytes {
		wasm.Refuse("it has %d bytes, and the limit is %d", len(original), MaxModuleBytes)
	}
	rest, isWasm := bytes.CutPrefix(original, []byte(wasm.Magic))
	wasm.Need(isWasm, "it is not WebAssembly")
	w.Code = wasm.Code(wasm.Magic)
	var names wasm.Reader
	coming := sections
	for r := wasm.Reader(rest); len(r) > 0; {
		id, body := r.Byte(), r.Sized()
		if id == wasm.CustomSection && body.Name() == "name" {
			names = body
		}
		if id == wasm.CustomSection || id == wasm.DataCountSection {
			continue
		}
		wasm.Need(id != wasm.StartSection, "it has a start function")
		at := slices.IndexFunc(coming, func(s section) bool { return s.id == id })
		wasm.Need(at >= 0, "a section is unknown or out of order")
		needNone(coming[:at])
		w.Code, coming = w.Code.Section(id, coming[at].rewrite(w, &body)), coming[at+1:]
		wasm.Need(len(body) == 0, "a section has bytes left over")
	}
	needNone(coming)
	w.Code = w.Code.Section(wasm.CustomSection, w.nameSection(names))
}

func needNone(missing []section) {
	for _, s := range missing {
		wasm.Need(s.needed == "", "it has no section of "+s.needed)
	}
}

func (w *rewriter) typeSection(r *wasm.Reader) wasm.Code {
	count := r.Count(maxTypes, "types")
	out := wasm.Code{}.U32(count + 1)
	list := func(limit uint32, things string) string {
		types := make([]byte, r.Count(limit, things))
		for i := range types {
			types[i] = r.Type()
		}
		return string(types)
	}
	for range count {
		wasm.Need(r.Byte() == wasm.FunctionType, "a type is not a function's")
		s := wasm.Signature{Params: list(maxParams, "parameters to a function"), Results: list(1, "results of a function")}
		w.types, out = append(w.types, s), out.Signature(s)
	}
	return out.Signature(refuelSignature)
}

func (w *rewriter) declareFunction(r *wasm.Reader) wasm.Signature {
	s := w.types[r.Index(len(w.types), "type")]
	w.functions = append(w.functions, s)
	return s
}

func (w *rewriter) importSection(r *wasm.Reader) wasm.Code {
	whole := wasm.Code(*r)
	for range r.Count(maxImports, "imports") {
		from, name := r.Name(), r.Name()
		wasm.Need(from != "" && name != "", "an import has no name")
		wasm.Need(r.Byte() == wasm.FunctionKind, "it may import only functions")
		w.Imports = append(w.Imports, Import{from, name, w.declareFunction(r)})
	}
	return whole
}

func (w *rewriter) functionSection(r *wasm.Reader) wasm.Code {
	count := r.Count(maxFunctions, "functions")
	out := wasm.Code{}.U32(count + 1).Op(*r...).U32(uint32(len(w.types)))
	for range count {
		w.declareFunction(r)
	}
	return out
}

// firstSize reads the limits of a table or a memory. Neither can grow, so its largest size does not matter.
func firstSize(r *wasm.Reader, limit uint32, things string) uint32 {
	flags := r.Byte()
	wasm.Need(flags <= 1, "its memory or table is shared, or has addresses of 64 bits")
	size := r.Count(limit, things)
	if flags == 1 {
		r.U32()
	}
	return size
}

func (w *rewriter) tableSection(r *wasm.Reader) wasm.Code {
	wasm.Need(r.U32() == 1 && r.Byte() == wasm.FunctionReference, "it may have only one table, of functions")
	w.hasTable, w.table = true, firstSize(r, maxTable, "places in its table")
	return wasm.Code{1, wasm.FunctionReference, 0}.U32(w.table)
}

func (*rewriter) memorySection(r *wasm.Reader) wasm.Code {
	const pages = (Base + MemoryBytes) / wasm.PageBytes
	wasm.Need(r.U32() == 1, "it must have one memory")
	firstSize(r, MemoryBytes/wasm.PageBytes, "pages of memory")
	return wasm.Code{1, 1}.U32(pages).U32(pages)
}

func (w *rewriter) globalSection(r *wasm.Reader) wasm.Code {
	const added = 4
	count := r.Count(maxGlobals, "globals")
	out := wasm.Code{}.U32(count + added).Op(*r...)
	for range count {
		t, mutable := r.Type(), r.Byte()
		wasm.Need(mutable <= 1 && constant(r.Byte(), r) == t && r.Byte() == wasm.End, "a global does not start as a constant of its type")
		w.globals = append(w.globals, global{t, mutable == 1})
	}
	for range added {
		out = out.Op(wasm.I64, 1).I64(0).Op(wasm.End)
	}
	return out
}

// constant reads the value of an instruction such as i32.const, and returns its type. It returns 0 for any other.
func constant(op byte, r *wasm.Reader) byte {
	switch op {
	case wasm.I32Const:
		r.Signed(32)
		return wasm.I32
	case wasm.I64Const:
		r.Signed(64)
		return wasm.I64
	case wasm.F32Const:
		r.Take(4)
		return wasm.F32
	case wasm.F64Const:
		r.Take(8)
		return wasm.F64
	}
	return 0
}

func (w *rewriter) exportSection(r *wasm.Reader) wasm.Code {
	var entries wasm.Code
	count := uint32(0)
	export := func(name string, kind byte, index uint32) {
		entries, count = entries.Name(name).Op(kind).U32(index), count+1
	}
	for range r.Count(maxExports, "exports") {
		name := r.Name()
		if r.Byte() != wasm.FunctionKind {
			r.U32()
			continue
		}
		_, isRepeated := w.Exports[name]
		wasm.Need(!isRepeated && !strings.HasPrefix(name, "harbor:"), "an export's name is taken")
		index := r.Index(len(w.functions), "function")
		wasm.Need(int(index) >= len(w.Imports), "it exports an import")
		w.Exports[name] = w.functions[index]
		export(name, wasm.FunctionKind, index)
	}
	for index, g := range w.globals {
		if name := "harbor:" + strconv.Itoa(index); g.isMutable {
			w.Variables = append(w.Variables, name)
			export(name, wasm.GlobalKind, uint32(index))
		}
	}
	export("harbor:memory", wasm.MemoryKind, 0)
	export(Fuel, wasm.GlobalKind, w.fuel())
	export(Reserve, wasm.GlobalKind, w.reserve())
	export(Stack, wasm.GlobalKind, w.stack())
	export(Floats, wasm.GlobalKind, w.floats())
	return wasm.Code{}.U32(count).Op(entries...)
}

// place reads where a segment goes in the table or the memory.
func place(r *wasm.Reader) int64 {
	wasm.Need(bytes.Equal(r.Take(2), []byte{0, wasm.I32Const}), "a segment has no fixed place")
	at := r.Signed(32)
	wasm.Need(at >= 0 && r.Byte() == wasm.End, "a segment has no fixed place")
	return at
}

func (w *rewriter) elementSection(r *wasm.Reader) wasm.Code {
	whole := wasm.Code(*r)
	for range r.Count(1, "segments of its table") {
		at, count := place(r), r.U32()
		wasm.Need(w.hasTable && at+int64(count) <= int64(w.table), "functions lie outside its table")
		for range count {
			wasm.Need(int(r.Index(len(w.functions), "function")) >= len(w.Imports), "its table holds an import")
		}
	}
	return whole
}

func (w *rewriter) codeSection(r *wasm.Reader) wasm.Code {
	own := w.functions[len(w.Imports):]
	wasm.Need(int(r.U32()) == len(own), "functions and bodies differ in number")
	out := make(wasm.Code, 0, 3*len(*r)).U32(uint32(len(own) + 1))
	for i, signature := range own {
		if refusal, is := wasm.Catch(func() { out = out.Sized(w.function(signature, r.Sized())) }).(wasm.Refusal); is { //nolint:errorlint // Catch wraps nothing.
			wasm.Refuse("in function %d, %s", len(w.Imports)+i, string(refusal))
		}
	}
	return out.Sized(w.refuelBody())
}

// dataSection leaves the data to the host. wazero would keep 9 MB for Go's thousands of segments, and write them all
// into each new instance.
func (w *rewriter) dataSection(r *wasm.Reader) wasm.Code {
	for range r.Count(maxSegments, "segments of data") {
		at, data := place(r), r.Sized()
		end := int(at) + len(data)
		wasm.Need(end <= MemoryBytes, "data lies outside its memory")
		w.Data = append(w.Data, make([]byte, max(end-len(w.Data), 0))...)
		copy(w.Data[at:], data)
	}
	return wasm.Code{}.U32(0)
}

// nameSection keeps only the names of functions, for stack traces. Each trap copies some, so they are cut short.
func (w *rewriter) nameSection(r wasm.Reader) wasm.Code {
	const functionNames, maxNameBytes = 1, 128
	out := wasm.Code{}.Name("name")
	for len(r) > 0 {
		if id, body := r.Byte(), r.Sized(); id == functionNames {
			count := body.Count(uint32(len(w.functions)), "names of functions")
			names := wasm.Code{}.U32(count + 1)
			for range count {
				index, name := body.Index(len(w.functions), "function"), body.Name()
				names = names.U32(index).Name(strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], ""))
			}
			return out.Section(functionNames, names.U32(w.refuel()).Name("(the sandbox's limit)"))
		}
	}
	return out
}
