package wasm

import "strings"

// Magic starts every module.
const Magic = "\x00asm\x01\x00\x00\x00"

// PageBytes is the unit of a memory's size.
const PageBytes = 64 << 10

// The sections of a module.
const (
	CustomSection = iota
	TypeSection
	ImportSection
	FunctionSection
	TableSection
	MemorySection
	GlobalSection
	ExportSection
	StartSection
	ElementSection
	CodeSection
	DataSection
	DataCountSection
)

// What an import or an export can be.
const (
	FunctionKind = 0
	MemoryKind   = 2
	GlobalKind   = 3
)

// The types.
const (
	I32               = 0x7f
	I64               = 0x7e
	F32               = 0x7d
	F64               = 0x7c
	FunctionReference = 0x70
	FunctionType      = 0x60
	NoResult          = 0x40
)

// The instructions that the sandbox names. Those between two of a kind are of that kind too.
const (
	Unreachable  = 0x00
	Nop          = 0x01
	Block        = 0x02
	Loop         = 0x03
	If           = 0x04
	Else         = 0x05
	End          = 0x0b
	Br           = 0x0c
	BrIf         = 0x0d
	BrTable      = 0x0e
	Return       = 0x0f
	Call         = 0x10
	CallIndirect = 0x11
	Drop         = 0x1a
	Select       = 0x1b
	LocalGet     = 0x20
	LocalSet     = 0x21
	LocalTee     = 0x22
	GlobalGet    = 0x23
	GlobalSet    = 0x24

	I32Load    = 0x28
	I64Load    = 0x29
	I32Store   = 0x36
	I64Store   = 0x37
	I32Store8  = 0x3a
	I64Store32 = 0x3e
	MemorySize = 0x3f
	MemoryGrow = 0x40
	I32Const   = 0x41
	I64Const   = 0x42
	F32Const   = 0x43
	F64Const   = 0x44

	I32Eqz     = 0x45
	I32Eq      = 0x46
	I32GtU     = 0x4b
	I64Eq      = 0x51
	I64LtS     = 0x53
	F32Eq      = 0x5b
	F64Eq      = 0x61
	I32Add     = 0x6a
	I32Sub     = 0x6b
	I32Mul     = 0x6c
	I32DivS    = 0x6d
	I32RemS    = 0x6f
	I32RemU    = 0x70
	I32And     = 0x71
	I32Or      = 0x72
	I32ShrU    = 0x76
	I64Popcnt  = 0x7b
	I64Add     = 0x7c
	I64Sub     = 0x7d
	I64Mul     = 0x7e
	I64DivS    = 0x7f
	I64RemS    = 0x81
	I64RemU    = 0x82
	I64Or      = 0x84
	I64ShrU    = 0x88
	F32Ceil    = 0x8d
	F32Sqrt    = 0x91
	F32Div     = 0x95
	F32Max     = 0x97
	F64Ceil    = 0x9b
	F64Sqrt    = 0x9f
	F64Div     = 0xa3
	F64Max     = 0xa5
	I32Wrap    = 0xa7
	I64ExtendS = 0xac
	I64ExtendU = 0xad
	F32Demote  = 0xb6
	F64Promote = 0xbb
	BitsOfF32  = 0xbc
	BitsOfF64  = 0xbd
	F32OfBits  = 0xbe
	F64OfBits  = 0xbf

	// Prefixed is followed by a number, such as MemoryCopy.
	Prefixed   = 0xfc
	MemoryCopy = 10
	MemoryFill = 11
)

// A Signature is the type of a function or an instruction. Each byte of its strings is a type such as I32.
type Signature struct{ Params, Results string }

var typeNames = map[byte]string{I32: "i32", I64: "i64", F32: "f32", F64: "f64"}

// IsNumber reports whether t is one of the four types of numbers.
func IsNumber(t byte) bool { return t >= F64 && t <= I32 }

// Takes returns a signature without a result.
func Takes(params ...byte) Signature { return Signature{Params: string(params)} }

// Gives returns the signature with a result.
func (s Signature) Gives(result byte) Signature { return Signature{s.Params, string([]byte{result})} }

func (s Signature) String() string {
	list := func(types string) string {
		var names []string
		for _, t := range []byte(types) {
			names = append(names, typeNames[t])
		}
		return "(" + strings.Join(names, ", ") + ")"
	}
	return list(s.Params) + " -> " + list(s.Results)
}
