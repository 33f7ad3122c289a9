package codec

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"unsafe"
)

// A plan is a type's encoding as a flat list of fields, each at its offset in the value's memory.
// Reflection builds it once, and has no part in encoding or decoding.
//
// Plain functions walk the list. Behind a closure or an interface the compiler would lose sight of
// the value's address, and move every value to the heap.
type plan struct {
	fields []field
	// added holds the fields of each one that is tagged as added, and bounded all that have bounds.
	added   [][]field
	bounded []field
	// minSize lets a slice refuse a length that its input cannot fill before it allocates.
	minSize                   int
	holdsBytes, holdsPointers bool
	goType, goSliceType       reflect.Type
	goSize                    uintptr
}

type field struct {
	kind   kind
	offset uintptr
	// length is that of a byte array, and the limit of a string or slice.
	length int
	// element is what a slice or a pointer holds.
	element *plan
	// path names the field in errors, such as "Guard: Expiry: ".
	path string
}

type kind uint8

const (
	kindBool kind = iota
	kindUint16
	kindUint32
	kindUint64
	kindByte
	kindByteArray
	kindString
	kindBytes
	kindSlice
	kindPointer
)

var scalarKinds = map[reflect.Kind]kind{
	reflect.Bool: kindBool, reflect.Uint8: kindByte,
	reflect.Uint16: kindUint16, reflect.Uint32: kindUint32, reflect.Uint64: kindUint64,
}

const noLimit = math.MaxInt32

var plans sync.Map

func planFor(t reflect.Type) *plan {
	if p, ok := plans.Load(t); ok {
		return p.(*plan)
	}
	p := newPlan(t, noLimit, nil)
	plans.Store(t, p)
	return p
}

func newPlan(t reflect.Type, limit int, parents []reflect.Type) *plan {
	p := &plan{goType: t, goSliceType: reflect.SliceOf(t), goSize: t.Size()}
	p.fields = p.flatten(t, field{length: limit}, parents)
	for _, f := range slices.Concat(p.fields, slices.Concat(p.added...)) {
		if f.kind == kindByteArray {
			p.minSize += f.length
		} else {
			p.minSize++
		}
		p.holdsBytes = p.holdsBytes || f.kind == kindBytes || f.element != nil && f.element.holdsBytes
		if f.kind >= kindString {
			p.holdsPointers, p.bounded = true, append(p.bounded, f)
		}
	}
	return p
}

// flatten returns the fields of a t that has the offset, the limit and the path of f.
func (p *plan) flatten(t reflect.Type, f field, parents []reflect.Type) []field {
	if slices.Contains(parents, t) {
		panic(fmt.Sprintf("codec: %v is recursive, so its depth has no bound", t))
	}
	parents = append(parents, t)
	scalar, isScalar := scalarKinds[t.Kind()]
	switch kind := t.Kind(); {
	case isScalar:
		f.kind = scalar
	case kind == reflect.String:
		f.kind = kindString
	case kind == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		f.kind, f.length = kindByteArray, t.Len()
	case kind == reflect.Array:
		return p.flattenArray(t, f, parents)
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		f.kind = kindBytes
	case kind == reflect.Slice:
		f.kind, f.element = kindSlice, newPlan(t.Elem(), noLimit, parents)
	case kind == reflect.Pointer:
		f.kind, f.element = kindPointer, newPlan(t.Elem(), f.length, parents)
	case kind == reflect.Struct:
		return p.flattenStruct(t, f, parents)
	default:
		panic(fmt.Sprintf("codec: %v has no encoding; use unsigned integers, strings, slices and structs", t))
	}
	return []field{f}
}

func (p *plan) flattenArray(t reflect.Type, at field, parents []reflect.Type) (fields []field) {
	element := p.flatten(t.Elem(), field{length: at.length}, parents)
	for i := range t.Len() {
		for _, f := range element {
			f.offset += at.offset + uintptr(i)*t.Elem().Size()
			f.path = at.path + strconv.Itoa(i) + ": " + f.path
			fields = append(fields, f)
		}
	}
	return fields
}

func (p *plan) flattenStruct(t reflect.Type, at field, parents []reflect.Type) (fields []field) {
	for member := range t.Fields() {
		if !member.IsExported() {
			// Leaving it out would lose a builder's data without a word.
			panic(fmt.Sprintf("codec: field %s of %v is not exported", member.Name, t))
		}
		f := field{offset: at.offset + member.Offset, length: noLimit, path: at.path + member.Name + ": "}
		if tag, ok := member.Tag.Lookup("max"); ok {
			var err error
			if f.length, err = strconv.Atoi(tag); err != nil {
				panic(fmt.Sprintf("codec: field %s of %v: %v", member.Name, t, err))
			}
		}
		switch isAdded, own := member.Tag.Get("codec") == "added", p.flatten(member.Type, f, parents); {
		case isAdded && len(parents) > 1:
			panic(fmt.Sprintf("codec: %v has added fields, so it cannot be part of another value", t))
		case isAdded:
			p.added = append(p.added, own)
		case len(parents) == 1 && len(p.added) > 0:
			panic(fmt.Sprintf("codec: field %s of %v follows an added one", member.Name, t))
		default:
			fields = append(fields, own...)
		}
	}
	return fields
}

// A sliceHeader is any slice, whatever its elements are.
type sliceHeader struct {
	first            unsafe.Pointer
	length, capacity int
}

func (s *sliceHeader) at(i int, element *plan) unsafe.Pointer {
	return unsafe.Add(s.first, uintptr(i)*element.goSize)
}
