// Package wasm reads and writes the pieces of WebAssembly's binary format.
package wasm

import "encoding/binary"

// Code is bytes of a module. Each method appends to it, as append does.
type Code []byte

// Op adds instructions, or any other bytes.
func (c Code) Op(bytes ...byte) Code { return append(c, bytes...) }

// U32 adds a count or an index.
func (c Code) U32(n uint32) Code { return binary.AppendUvarint(c, uint64(n)) }

// Sized adds bytes after their length.
func (c Code) Sized(bytes []byte) Code { return c.U32(uint32(len(bytes))).Op(bytes...) }

// Name adds text after its length.
func (c Code) Name(text string) Code { return c.Sized([]byte(text)) }

// Section adds a section of a module.
func (c Code) Section(id byte, body Code) Code { return c.Op(id).Sized(body) }

// Signature adds a function's type.
func (c Code) Signature(s Signature) Code { return c.Op(FunctionType).Name(s.Params).Name(s.Results) }

// Get adds local.get.
func (c Code) Get(local uint32) Code { return c.Op(LocalGet).U32(local) }

// Set adds local.set.
func (c Code) Set(local uint32) Code { return c.Op(LocalSet).U32(local) }

// Tee adds local.tee.
func (c Code) Tee(local uint32) Code { return c.Op(LocalTee).U32(local) }

// Global adds global.get.
func (c Code) Global(index uint32) Code { return c.Op(GlobalGet).U32(index) }

// SetGlobal adds global.set.
func (c Code) SetGlobal(index uint32) Code { return c.Op(GlobalSet).U32(index) }

// Call adds a call of a function.
func (c Code) Call(function uint32) Code { return c.Op(Call).U32(function) }

// If adds code that runs if the value on the stack is not zero.
func (c Code) If(then Code) Code { return c.Op(If, NoResult).Op(then...).Op(End) }

// I32 adds i32.const.
func (c Code) I32(n int32) Code { return c.Op(I32Const).signed(int64(n)) }

// I64 adds i64.const.
func (c Code) I64(n int64) Code { return c.Op(I64Const).signed(n) }

func (c Code) signed(n int64) Code {
	for ; n < -64 || n > 63; n >>= 7 {
		c = append(c, byte(n)|0x80)
	}
	return append(c, byte(n)&0x7f)
}
