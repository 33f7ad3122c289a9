package wasm

import (
	"encoding/binary"
	"fmt"
	"unicode/utf8"
)

// A Refusal is why no node runs a module. It depends only on the module's bytes.
type Refusal string

func (r Refusal) Error() string { return "the module is refused: " + string(r) }

// Refuse panics with a Refusal, for Catch. That keeps a check of errors from following every byte that is read.
func Refuse(format string, arguments ...any) { panic(Refusal(fmt.Sprintf(format, arguments...))) }

// Need refuses a module unless something holds.
func Need(holds bool, otherwise string) {
	if !holds {
		panic(Refusal(otherwise))
	}
}

// Catch returns the Refusal with which read panics, if any.
func Catch(read func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case Refusal:
			err = cause
		default:
			panic(cause)
		}
	}()
	read()
	return nil
}

// A Reader is what is left of some bytes of a module. Its methods refuse what is malformed.
type Reader []byte

// Take reads so many bytes.
func (r *Reader) Take(n uint32) Reader {
	Need(uint64(n) <= uint64(len(*r)), "it is cut short")
	taken := (*r)[:n:n]
	*r = (*r)[n:]
	return taken
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return r.Take(1)[0] }

// Sized reads bytes after their length.
func (r *Reader) Sized() Reader { return r.Take(r.U32()) }

// Name reads text after its length.
func (r *Reader) Name() string {
	text := r.Sized()
	Need(utf8.Valid(text), "a name is not UTF-8")
	return string(text)
}

// Type reads the type of a number.
func (r *Reader) Type() byte {
	t := r.Byte()
	Need(IsNumber(t), "a value is not a number")
	return t
}

// U32 reads a count or an index.
func (r *Reader) U32() uint32 {
	value, size := binary.Uvarint(*r)
	Need(size > 0 && size <= 5 && value < 1<<32, "a number is malformed")
	*r = (*r)[size:]
	return uint32(value)
}

// Count reads how many things follow.
func (r *Reader) Count(limit uint32, things string) uint32 {
	count := r.U32()
	if count > limit {
		Refuse("it has %d %s, and the limit is %d", count, things, limit)
	}
	return count
}

// Index reads which of so many things is meant.
func (r *Reader) Index(count int, thing string) uint32 {
	index := r.U32()
	if uint64(index) >= uint64(count) {
		Refuse("%s %d is not declared", thing, index)
	}
	return index
}

// Signed reads a constant of 32 or 64 bits.
func (r *Reader) Signed(bits int) (value int64) {
	for shift := 0; ; shift += 7 {
		b := r.Byte()
		if left := bits - shift; left < 7 {
			// The spare bits of the last byte must repeat the sign.
			spare := b >> (left - 1)
			Need(spare == 0 || spare == 0x7f>>(left-1), "a number is malformed")
		}
		if value |= int64(b&0x7f) << shift; b < 0x80 {
			return value | -int64(b>>6)<<(shift+7)
		}
	}
}
