package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"unicode/utf8"
)

func readNumber(in []byte) (uint64, []byte, error) {
	n, size := binary.Uvarint(in)
	switch {
	case size == 0:
		return 0, nil, errShort
	case size < 0:
		return 0, nil, errors.New("a number overflows")
	case size > 1 && in[size-1] == 0:
		return 0, nil, errors.New("a number is not in its shortest form")
	}
	return n, in[size:], nil
}

func readLength(in []byte, limit, elementSize int) (int, []byte, error) {
	n, in, err := readNumber(in)
	switch {
	case err != nil:
		return 0, nil, err
	case n > uint64(limit):
		return 0, nil, errOverLimit(n, limit)
	case int(n) > len(in)/max(elementSize, 1):
		return 0, nil, errShort
	}
	return int(n), in, nil
}

func readFlag(in []byte) (bool, []byte, error) {
	if len(in) == 0 {
		return false, nil, errShort
	}
	if in[0] > 1 {
		return false, nil, errors.New("a flag is neither 0 nor 1")
	}
	return in[0] == 1, in[1:], nil
}

func appendFlag(out []byte, set bool) []byte {
	if set {
		return append(out, 1)
	}
	return append(out, 0)
}

func boolPlan() *plan {
	return &plan{
		minSize: 1,
		encode:  func(out []byte, v reflect.Value) []byte { return appendFlag(out, v.Bool()) },
		decode: func(in []byte, v reflect.Value) ([]byte, error) {
			set, in, err := readFlag(in)
			v.SetBool(set)
			return in, err
		},
	}
}

func bytePlan() *plan {
	return &plan{
		minSize: 1,
		encode:  func(out []byte, v reflect.Value) []byte { return append(out, byte(v.Uint())) },
		decode: func(in []byte, v reflect.Value) ([]byte, error) {
			if len(in) == 0 {
				return nil, errShort
			}
			v.SetUint(uint64(in[0]))
			return in[1:], nil
		},
	}
}

func numberPlan() *plan {
	return &plan{
		minSize: 1,
		encode:  func(out []byte, v reflect.Value) []byte { return binary.AppendUvarint(out, v.Uint()) },
		decode: func(in []byte, v reflect.Value) ([]byte, error) {
			n, in, err := readNumber(in)
			if v.OverflowUint(n) {
				return nil, fmt.Errorf("%d does not fit a %v", n, v.Kind())
			}
			v.SetUint(n)
			return in, err
		},
	}
}

func stringPlan(limit int) *plan {
	return &plan{
		bounds:  stringBounds(limit),
		minSize: 1,
		encode: func(out []byte, v reflect.Value) []byte {
			return append(binary.AppendUvarint(out, uint64(v.Len())), v.String()...)
		},
		decode: func(in []byte, v reflect.Value) ([]byte, error) {
			n, in, err := readLength(in, limit, 1)
			if err != nil {
				return nil, err
			}
			if !utf8.Valid(in[:n]) {
				return nil, errNotText
			}
			v.SetString(string(in[:n]))
			return in[n:], nil
		},
	}
}

func byteArrayPlan(size int) *plan {
	return &plan{
		minSize: size,
		encode:  func(out []byte, v reflect.Value) []byte { return append(out, v.Bytes()...) },
		decode: func(in []byte, v reflect.Value) ([]byte, error) {
			if len(in) < size {
				return nil, errShort
			}
			return in[copy(v.Bytes(), in):], nil
		},
	}
}

func bytesPlan(limit int) *plan {
	return &plan{
		bounds:     sliceBounds(nil, limit),
		minSize:    1,
		holdsBytes: true,
		encode: func(out []byte, v reflect.Value) []byte {
			return append(binary.AppendUvarint(out, uint64(v.Len())), v.Bytes()...)
		},
		decode: func(in []byte, v reflect.Value) ([]byte, error) {
			n, in, err := readLength(in, limit, 1)
			if n > 0 {
				v.SetBytes(in[:n:n])
			}
			return in[n:], err
		},
	}
}
