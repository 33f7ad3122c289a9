package app

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"
	"unsafe"
)

// A keyLayout lists the numbers, strings and byte arrays of a key's type, each at its offset in a key's
// memory. Reflection builds it once, and has no part in a look-up.
type keyLayout []keyField

type keyField struct {
	kind         reflect.Kind
	offset, size uintptr
	// member is the index of the struct's own field that this one is, or is within.
	member int
}

func layOutKey(t reflect.Type) (layout keyLayout) {
	switch kind := t.Kind(); {
	case kind >= reflect.Uint8 && kind <= reflect.Uint64, kind == reflect.String,
		kind == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		return keyLayout{{kind: kind, size: t.Size()}}
	case kind == reflect.Struct:
		for member := range t.Fields() {
			if !member.IsExported() {
				panic(fmt.Sprintf("app: the fields of key %v must be exported", t))
			}
			for _, f := range layOutKey(member.Type) {
				layout = append(layout, keyField{f.kind, member.Offset + f.offset, f.size, member.Index[0]})
			}
		}
		return layout
	default:
		panic(fmt.Sprintf("app: %v cannot be a key; use sized unsigned integers, strings and byte arrays", t))
	}
}

// first returns the layout of a struct's first fields.
func (l keyLayout) first(members int) keyLayout {
	for len(l) > 0 && l[len(l)-1].member >= members {
		l = l[:len(l)-1]
	}
	return l
}

// append writes a key so that the order of the bytes is the order of the values: integers
// big-endian at their full width, strings with a zero byte after them.
func (l keyLayout) append(out []byte, key unsafe.Pointer) []byte {
	for _, f := range l {
		switch at := unsafe.Add(key, f.offset); f.kind {
		case reflect.Uint16:
			out = binary.BigEndian.AppendUint16(out, *(*uint16)(at))
		case reflect.Uint32:
			out = binary.BigEndian.AppendUint32(out, *(*uint32)(at))
		case reflect.Uint64:
			out = binary.BigEndian.AppendUint64(out, *(*uint64)(at))
		case reflect.String:
			if strings.IndexByte(*(*string)(at), 0) >= 0 {
				panic(ErrInvalid.Because("text in a key cannot hold a zero byte"))
			}
			out = append(append(out, *(*string)(at)...), 0)
		default:
			out = append(out, unsafe.Slice((*byte)(at), f.size)...)
		}
	}
	return out
}

// read undoes append.
func (l keyLayout) read(in []byte, key unsafe.Pointer) {
	for _, f := range l {
		size := int(f.size)
		switch at := unsafe.Add(key, f.offset); f.kind {
		case reflect.Uint16:
			*(*uint16)(at) = binary.BigEndian.Uint16(in)
		case reflect.Uint32:
			*(*uint32)(at) = binary.BigEndian.Uint32(in)
		case reflect.Uint64:
			*(*uint64)(at) = binary.BigEndian.Uint64(in)
		case reflect.String:
			text, rest, _ := bytes.Cut(in, []byte{0})
			*(*string)(at), size = string(text), len(in)-len(rest)
		default:
			size = copy(unsafe.Slice((*byte)(at), size), in)
		}
		in = in[size:]
	}
}
