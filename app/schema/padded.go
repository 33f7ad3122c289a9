package schema

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// readInto gives what a type's code makes of a value, or nothing if it refuses it.
func (p *probe) readInto(t reflect.Type, s span) (value reflect.Value) {
	// The code may never have been given this piece by itself.
	defer func() { _ = recover() }()
	if target := reflect.New(t); json.Unmarshal(p.text[s.start:s.end], target.Interface()) == nil {
		return target.Elem()
	}
	return value
}

// checkPadding looks in what a type's code made of a text for an array that holds a list's items and then only zeros.
// It needs no other text to be accepted, so no rule of that code can hide such an array.
func (p *probe) checkPadding(s span, made reflect.Value, path string) error {
	switch kind := made.Kind(); {
	case len(s.inner) == 0:
		// An empty list is also how an array of bits or of counts is given as zero.
	case kind == reflect.Pointer:
		return p.checkPadding(s, made.Elem(), path)
	case kind == reflect.Struct:
		return p.checkPaddingOfFields(s, made, path)
	case kind == reflect.Array && p.isList(s) && p.isPadded(s, made):
		return errShort(s, path)
	case (kind == reflect.Array || kind == reflect.Slice) && p.isList(s):
		for i, item := range s.inner[:min(len(s.inner), made.Len())] {
			if err := p.checkPadding(item, made.Index(i), fmt.Sprintf("%s[%d]", path, i)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *probe) isPadded(list span, array reflect.Value) bool {
	for i := range array.Len() {
		want := reflect.Zero(array.Type().Elem())
		if i < len(list.inner) {
			want = p.readInto(want.Type(), list.inner[i])
		}
		if !want.IsValid() || !reflect.DeepEqual(want.Interface(), array.Index(i).Interface()) {
			return false
		}
	}
	return len(list.inner) < array.Len()
}

// checkPaddingOfFields pairs values with fields by name. One that names no field may be in any that is left.
func (p *probe) checkPaddingOfFields(s span, made reflect.Value, path string) error {
	given := s.inner
	if p.isList(s) {
		given = []span{s}
		given[0].name = ""
	}
	named, left := map[int][]reflect.Value{}, []reflect.Value(nil)
	for _, member := range reflect.VisibleFields(made.Type()) {
		field, err := made.FieldByIndexErr(member.Index)
		if err != nil || !field.CanInterface() {
			continue
		}
		tag, _, _ := strings.Cut(member.Tag.Get("json"), ",")
		if i := slices.IndexFunc(given, func(g span) bool { return strings.EqualFold(g.name, cmp.Or(tag, member.Name)) }); i >= 0 {
			named[i] = append(named[i], field)
		} else if !member.Anonymous {
			left = append(left, field)
		}
	}
	for i, value := range given {
		// Where the code counts the items beside the array, the zeros stand for nothing.
		isCount := func(field reflect.Value) bool { return field.CanUint() && field.Uint() == uint64(len(value.inner)) }
		isCounted, fields, innerPath := slices.ContainsFunc(left, isCount), named[i], path
		if fields == nil {
			fields = left
		}
		if !p.isList(s) {
			innerPath += "." + value.name
		}
		for _, field := range fields {
			if err := p.checkPadding(value, field, innerPath); err != nil && (!isCounted || field.Kind() != reflect.Array) {
				return err
			}
		}
	}
	return nil
}
