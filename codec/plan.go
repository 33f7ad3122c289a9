package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"sync"
)

// A plan encodes and decodes one type. It is built once, so no tag is parsed on a hot path.
type plan struct {
	encode func(out []byte, v reflect.Value) []byte
	decode func(in []byte, v reflect.Value) (rest []byte, err error)
	bounds bounds
	// minSize lets a slice refuse a length that its input cannot fill before it allocates.
	minSize    int
	holdsBytes bool
	// openEnded means that the encoding runs to the end of the input, so nothing may follow it.
	openEnded bool
}

var (
	plans    sync.Map
	errShort = errors.New("it ends too soon")
)

func planFor(t reflect.Type) *plan {
	if p, ok := plans.Load(t); ok {
		return p.(*plan)
	}
	p := buildAny(t, math.MaxInt32, nil)
	plans.Store(t, p)
	return p
}

// build plans a part of another value.
func build(t reflect.Type, limit int, parents []reflect.Type) *plan {
	p := buildAny(t, limit, parents)
	if p.openEnded {
		panic(fmt.Sprintf("codec: %v has added fields, so it cannot be part of another value", t))
	}
	return p
}

func buildAny(t reflect.Type, limit int, parents []reflect.Type) *plan {
	if slices.Contains(parents, t) {
		panic(fmt.Sprintf("codec: %v is recursive, so its depth has no bound", t))
	}
	parents = append(parents, t)
	switch t.Kind() {
	case reflect.Bool:
		return boolPlan()
	case reflect.Uint8:
		return bytePlan()
	case reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return numberPlan()
	case reflect.String:
		return stringPlan(limit)
	case reflect.Array:
		if t.Elem().Kind() == reflect.Uint8 {
			return byteArrayPlan(t.Len())
		}
		return sequencePlan(slices.Repeat([]*plan{build(t.Elem(), limit, parents)}, t.Len()))
	case reflect.Slice:
		if t.Elem().Kind() == reflect.Uint8 {
			return bytesPlan(limit)
		}
		return slicePlan(build(t.Elem(), math.MaxInt32, parents), limit)
	case reflect.Pointer:
		return pointerPlan(build(t.Elem(), limit, parents))
	case reflect.Struct:
		return structPlan(t, parents)
	default:
		panic(fmt.Sprintf("codec: %v has no encoding; use unsigned integers, strings, slices and structs", t))
	}
}

func slicePlan(element *plan, limit int) *plan {
	return &plan{
		bounds:     sliceBounds(element.bounds, limit),
		minSize:    1,
		holdsBytes: element.holdsBytes,
		encode: func(out []byte, v reflect.Value) []byte {
			out = binary.AppendUvarint(out, uint64(v.Len()))
			for i := range v.Len() {
				out = element.encode(out, v.Index(i))
			}
			return out
		},
		decode: func(in []byte, v reflect.Value) ([]byte, error) {
			n, in, err := readLength(in, limit, element.minSize)
			v.Grow(n)
			v.SetLen(n)
			for i := 0; i < n && err == nil; i++ {
				in, err = element.decode(in, v.Index(i))
			}
			return in, err
		},
	}
}

func pointerPlan(element *plan) *plan {
	return &plan{
		bounds:     pointerBounds(element.bounds),
		minSize:    1,
		holdsBytes: element.holdsBytes,
		encode: func(out []byte, v reflect.Value) []byte {
			if v.IsNil() {
				return appendFlag(out, false)
			}
			return element.encode(appendFlag(out, true), v.Elem())
		},
		decode: func(in []byte, v reflect.Value) ([]byte, error) {
			present, in, err := readFlag(in)
			if !present {
				return in, err
			}
			v.Set(reflect.New(v.Type().Elem()))
			return element.decode(in, v.Elem())
		},
	}
}

// sequencePlan handles an array whose elements are not bytes.
func sequencePlan(elements []*plan) *plan {
	return partsPlan(elements, reflect.Value.Index, strconv.Itoa)
}

func structPlan(t reflect.Type, parents []reflect.Type) *plan {
	fields, original := make([]*plan, t.NumField()), 0
	for i := range fields {
		field := t.Field(i)
		if !field.IsExported() {
			// Leaving it out would lose a builder's data without a word.
			panic(fmt.Sprintf("codec: field %s of %v is not exported", field.Name, t))
		}
		limit := math.MaxInt32
		if tag, ok := field.Tag.Lookup("max"); ok {
			var err error
			if limit, err = strconv.Atoi(tag); err != nil {
				panic(fmt.Sprintf("codec: field %s of %v: %v", field.Name, t, err))
			}
		}
		fields[i] = build(field.Type, limit, parents)
		if field.Tag.Get("codec") != "added" {
			if original++; original <= i {
				panic(fmt.Sprintf("codec: field %s of %v follows an added one", field.Name, t))
			}
		}
	}
	name := func(i int) string { return t.Field(i).Name }
	whole := partsPlan(fields, reflect.Value.Field, name)
	if original == len(fields) {
		return whole
	}
	p := withAdded(partsPlan(fields[:original], reflect.Value.Field, name), original, fields[original:])
	p.bounds, p.holdsBytes = whole.bounds, whole.holdsBytes
	return p
}

func partsPlan(parts []*plan, part func(reflect.Value, int) reflect.Value, name func(int) string) *plan {
	p := &plan{
		bounds: partsBounds(parts, part, name),
		encode: func(out []byte, v reflect.Value) []byte {
			for i, each := range parts {
				out = each.encode(out, part(v, i))
			}
			return out
		},
		decode: func(in []byte, v reflect.Value) (_ []byte, err error) {
			for i, each := range parts {
				if in, err = each.decode(in, part(v, i)); err != nil {
					return nil, fmt.Errorf("%s: %w", name(i), err)
				}
			}
			return in, nil
		},
	}
	for _, each := range parts {
		p.minSize += each.minSize
		p.holdsBytes = p.holdsBytes || each.holdsBytes
	}
	return p
}
