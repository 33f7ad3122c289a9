package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"unsafe"
)

var (
	errShort = errors.New("it ends too soon")
	errFlag  = errors.New("a flag is neither 0 nor 1")
)

// readFields returns the bytes that follow the fields.
func readFields(in []byte, fields []field, value unsafe.Pointer) (_ []byte, err error) {
	for i := range fields {
		f := &fields[i]
		var n uint64
		switch at := unsafe.Add(value, f.offset); f.kind {
		case kindBool:
			*(*bool)(at), in, err = readFlag(in)
		case kindByte:
			if len(in) == 0 {
				err = errShort
			} else {
				*(*byte)(at), in = in[0], in[1:]
			}
		case kindUint16:
			n, in, err = readUpTo(in, math.MaxUint16, reflect.Uint16)
			*(*uint16)(at) = uint16(n)
		case kindUint32:
			n, in, err = readUpTo(in, math.MaxUint32, reflect.Uint32)
			*(*uint32)(at) = uint32(n)
		case kindUint64:
			if len(in) > 0 && in[0] < 0x80 {
				*(*uint64)(at), in = uint64(in[0]), in[1:]
			} else {
				*(*uint64)(at), in, err = readNumber(in)
			}
		case kindByteArray:
			if len(in) < f.length {
				err = errShort
			} else {
				in = in[copy(unsafe.Slice((*byte)(at), f.length), in):]
			}
		case kindString:
			var length int
			if length, in, err = readLength(in, f.length, 1); length > 0 {
				*(*string)(at), err = textOf(in[:length])
				in = in[length:]
			}
		case kindBytes:
			var length int
			if length, in, err = readLength(in, f.length, 1); length > 0 {
				*(*[]byte)(at), in = in[:length:length], in[length:]
			}
		case kindSlice:
			var length int
			length, in, err = readLength(in, f.length, f.element.minSize)
			slice := (*sliceHeader)(at)
			if slice.length = length; length > slice.capacity {
				slice.first, slice.capacity = f.element.allocate(length), length
			}
			for i := 0; i < length && err == nil; i++ {
				in, err = readFields(in, f.element.fields, slice.at(i, f.element))
			}
		case kindPointer:
			var present bool
			if present, in, err = readFlag(in); present {
				element := f.element.allocate(1)
				*(*unsafe.Pointer)(at) = element
				in, err = readFields(in, f.element.fields, element)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%s%w", f.path, err)
		}
	}
	return in, nil
}

// allocate returns count zero values in a row. The collector must know the type of those that hold pointers.
func (p *plan) allocate(count int) unsafe.Pointer {
	switch {
	case !p.holdsPointers:
		return unsafe.Pointer(unsafe.SliceData(make([]uint64, (uintptr(count)*p.goSize+7)/8)))
	case count == 1:
		return reflect.New(p.goType).UnsafePointer()
	default:
		return reflect.MakeSlice(p.goSliceType, count, count).UnsafePointer()
	}
}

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

func readUpTo(in []byte, most uint64, kind reflect.Kind) (uint64, []byte, error) {
	n, in, err := readNumber(in)
	if n > most {
		return 0, nil, fmt.Errorf("%d does not fit a %v", n, kind)
	}
	return n, in, err
}

func readLength(in []byte, limit, elementSize int) (int, []byte, error) {
	n, in, err := readNumber(in)
	switch {
	case err != nil:
		return 0, nil, err
	case n > uint64(limit):
		return 0, nil, errOverLimit(n, limit)
	case n*uint64(max(elementSize, 1)) > uint64(len(in)):
		return 0, nil, errShort
	}
	return int(n), in, nil
}

func readFlag(in []byte) (bool, []byte, error) {
	if len(in) == 0 {
		return false, nil, errShort
	}
	if in[0] > 1 {
		return false, nil, errFlag
	}
	return in[0] == 1, in[1:], nil
}
