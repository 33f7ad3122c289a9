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
)

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed encoding")

// Encode returns the encoding of *value.
func Encode[T any](value *T) []byte {
	return Append(make([]byte, 0, 64), value)
}

// Append adds the encoding of *value to out.
func Append[T any](out []byte, value *T) []byte {
	return planFor(reflect.TypeFor[T]()).encode(out, reflect.ValueOf(value).Elem())
}

// Decode reads one value that fills data exactly. The value shares no memory with data.
func Decode[T any](data []byte) (T, error) {
	if planFor(reflect.TypeFor[T]()).holdsBytes {
		data = bytes.Clone(data)
	}
	return DecodeShared[T](data)
}

// DecodeShared is Decode without the copy: byte slices in the value point into data.
func DecodeShared[T any](data []byte) (T, error) {
	var value T
	err := DecodeInto(data, &value)
	return value, err
}

// DecodeInto is DecodeShared into a zero value that the caller holds.
func DecodeInto[T any](data []byte, value *T) error {
	rest, err := planFor(reflect.TypeFor[T]()).decode(data, reflect.ValueOf(value).Elem())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes follow the value", ErrMalformed, len(rest))
	}
	return nil
}

// Check panics if T has no encoding, so that a mistake shows when a program starts.
func Check[T any]() {
	planFor(reflect.TypeFor[T]())
}
