package app

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
)

// appendKey writes a key so that the order of the bytes is the order of the values: integers
// big-endian at their full width, strings with a zero byte after them.
func appendKey(out []byte, v reflect.Value) []byte {
	switch {
	case v.CanUint() && v.Kind() != reflect.Uint && v.Kind() != reflect.Uintptr:
		for shift := v.Type().Bits() - 8; shift >= 0; shift -= 8 {
			out = append(out, byte(v.Uint()>>shift))
		}
		return out
	case v.Kind() == reflect.String:
		if strings.IndexByte(v.String(), 0) >= 0 {
			panic(ErrInvalid.Because("text in a key cannot hold a zero byte"))
		}
		return append(append(out, v.String()...), 0)
	case v.Kind() == reflect.Array && v.Type().Elem().Kind() == reflect.Uint8:
		return append(out, v.Bytes()...)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if !v.Field(i).CanSet() {
				panic(fmt.Sprintf("app: the fields of key %v must be exported", v.Type()))
			}
			out = appendKey(out, v.Field(i))
		}
		return out
	default:
		panic(fmt.Sprintf("app: %v cannot be a key; use sized unsigned integers, strings and byte arrays", v.Type()))
	}
}

// readKey undoes appendKey and returns the bytes that follow.
func readKey(in []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.String:
		text, rest, _ := bytes.Cut(in, []byte{0})
		v.SetString(string(text))
		return rest
	case reflect.Array:
		return in[copy(v.Bytes(), in):]
	case reflect.Struct:
		for i := range v.NumField() {
			in = readKey(in, v.Field(i))
		}
		return in
	default:
		size := v.Type().Bits() / 8
		var n uint64
		for _, b := range in[:size] {
			n = n<<8 | uint64(b)
		}
		v.SetUint(n)
		return in[size:]
	}
}
