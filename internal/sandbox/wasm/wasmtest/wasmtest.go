// Package wasmtest assembles small modules for tests.
package wasmtest

import "harbor/internal/sandbox/wasm"

// A Function is imported if it has a From. Otherwise it is exported under its name, if it has one.
type Function struct {
	From, Name string
	Signature  wasm.Signature
	// Locals has the type of each, and Body lacks its end.
	Locals []byte
	Body   wasm.Code
}

// Module has the functions, of which the imports come first. It also has a page of memory that starts with "data",
// a mutable i64 global, and a table. That holds the last function, then each that has no name, and then an empty place.
func Module(functions ...Function) []byte {
	var types, imports, declared, exports, bodies, table wasm.Code
	var own, unnamed, typeCount uint32
	for index, f := range functions {
		// A run of unnamed functions shares one type, since a module may have only a few.
		if index == 0 || f.Name != "" || functions[index-1].Signature != f.Signature {
			types, typeCount = types.Signature(f.Signature), typeCount+1
		}
		if f.From != "" {
			imports = imports.Name(f.From).Name(f.Name).Op(wasm.FunctionKind).U32(uint32(index))
			continue
		}
		body := wasm.Code{}.U32(uint32(len(f.Locals)))
		for _, t := range f.Locals {
			body = body.Op(1, t)
		}
		own, declared, bodies = own+1, declared.U32(typeCount-1), bodies.Sized(body.Op(f.Body...).Op(wasm.End))
		if f.Name == "" {
			unnamed, table = unnamed+1, table.U32(uint32(index))
			continue
		}
		exports = exports.Name(f.Name).Op(wasm.FunctionKind).U32(uint32(index))
	}
	all := uint32(len(functions))
	list := func(count uint32, entries wasm.Code) wasm.Code { return wasm.Code{}.U32(count).Op(entries...) }
	return wasm.Code(wasm.Magic).
		Section(wasm.TypeSection, list(typeCount, types)).
		Section(wasm.ImportSection, list(all-own, imports)).
		Section(wasm.FunctionSection, list(own, declared)).
		Section(wasm.TableSection, wasm.Code{1, wasm.FunctionReference, 0}.U32(unnamed+2)).
		Section(wasm.MemorySection, wasm.Code{1, 0, 1}).
		Section(wasm.GlobalSection, wasm.Code{1, wasm.I64, 1}.I64(0).Op(wasm.End)).
		Section(wasm.ExportSection, list(own-unnamed, exports)).
		Section(wasm.ElementSection, wasm.Code{1, 0}.I32(0).Op(wasm.End).U32(unnamed+1).U32(all-1).Op(table...)).
		Section(wasm.CodeSection, list(own, bodies)).
		Section(wasm.DataSection, wasm.Code{1, 0}.I32(0).Op(wasm.End).Name("data"))
}
