// Package codec is the one binary encoding behind everything that Harbor hashes, signs or stores.
//
// Every value has exactly one encoding and Decode refuses all others, so equal values have equal
// hashes on every node, and decoding then encoding gives the same bytes back.
//
//	uint8, bool        one byte (a bool is 0 or 1)
//	uint16 to uint64   unsigned LEB128, in its shortest form
//	array              its elements
//	string, slice      the length as LEB128, then the elements; a string is valid UTF-8
//	pointer            0 for nil, or 1 and the value
//	struct             its fields in order, all of which are exported
//
// A `max:"N"` tag bounds the length of a string or slice field. Maps, floats, signed integers,
// interfaces and recursive types have no encoding: using one panics at the first call, not on
// some later input.
//
// A struct grows by fields at its end that are tagged `codec:"added"`. Each is left out while it and
// all after it are zero, so values from before keep their bytes. Such a struct must be the whole of
// what is encoded, and never a part of another value.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"unsafe"
)

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed encoding")

// A Codec encodes and decodes a T. It does what the functions of the same names do, but need not
// look the type up for each call.
type Codec[T any] struct{ plan *plan }

// For returns the codec of T. It panics if T has no encoding.
func For[T any]() Codec[T] { return Codec[T]{planFor(reflect.TypeFor[T]())} }

// Append adds the encoding of *value to out.
func (c Codec[T]) Append(out []byte, value *T) []byte {
	return appendAdded(appendFields(out, c.plan.fields, addressOf(value)), c.plan.added, addressOf(value))
}

// Decode reads one value that fills data exactly. The value shares no memory with data.
func (c Codec[T]) Decode(data []byte) (value T, err error) {
	if c.plan.holdsBytes {
		data = bytes.Clone(data)
	}
	err = c.DecodeInto(data, &value)
	return value, err
}

// DecodeInto reads into a zero value, whose byte slices then point into data. Its other slices may be
// empty with room for zero elements, which is used if it is enough.
func (c Codec[T]) DecodeInto(data []byte, value *T) error {
	rest, err := readFields(data, c.plan.fields, addressOf(value))
	if err == nil && len(rest) > 0 {
		rest, err = readAdded(rest, c.plan.added, addressOf(value))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes follow the value", ErrMalformed, len(rest))
	}
	return nil
}

// CheckBounds returns the error that Decode would give for the encoding of *value: a length over
// its `max` tag, or a string that is not UTF-8. Append checks neither.
func (c Codec[T]) CheckBounds(value *T) error { return checkBounds(c.plan, addressOf(value)) }

// addressOf panics on nil, from which a field's offset could reach real memory.
func addressOf[T any](value *T) unsafe.Pointer {
	if value == nil {
		panic("codec: the pointer to the value is nil")
	}
	return unsafe.Pointer(value)
}

// Encode returns the encoding of *value.
func Encode[T any](value *T) []byte { return Append(make([]byte, 0, 64), value) }

// Append adds the encoding of *value to out.
func Append[T any](out []byte, value *T) []byte { return For[T]().Append(out, value) }

// Decode reads one value that fills data exactly. The value shares no memory with data.
func Decode[T any](data []byte) (T, error) { return For[T]().Decode(data) }

// DecodeShared is Decode without the copy: byte slices in the value point into data.
func DecodeShared[T any](data []byte) (value T, err error) {
	err = DecodeInto(data, &value)
	return value, err
}

// DecodeInto is DecodeShared into a zero value that the caller holds.
func DecodeInto[T any](data []byte, value *T) error { return For[T]().DecodeInto(data, value) }

// CheckBounds returns the error that Decode would give for the encoding of *value: a length over
// its `max` tag, or a string that is not UTF-8. Encode checks neither.
func CheckBounds[T any](value *T) error { return For[T]().CheckBounds(value) }

// Check panics if T has no encoding, so that a mistake shows when a program starts.
func Check[T any]() { For[T]() }
