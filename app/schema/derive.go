package schema

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
)

// OfArguments describes a type that package codec can encode.
func OfArguments[T any]() Type { return derivation{isEncoded: true}.of(reflect.TypeFor[T](), 0) }

// OfJSON describes a type that only travels as JSON, as a query's request and answer do.
func OfJSON[T any]() Type { return derivation{}.of(reflect.TypeFor[T](), 0) }

// known has the types of package chain whose text every client can read.
var known = map[reflect.Type]Type{
	reflect.TypeFor[chain.Address]():   {Kind: Address},
	reflect.TypeFor[chain.Time]():      {Kind: Time},
	reflect.TypeFor[chain.Duration]():  {Kind: Duration},
	reflect.TypeFor[chain.Fraction]():  {Kind: Percent},
	reflect.TypeFor[chain.Hash]():      {Kind: Hex, Length: len(chain.Hash{})},
	reflect.TypeFor[chain.TxID]():      {Kind: Hex, Length: len(chain.TxID{})},
	reflect.TypeFor[chain.PublicKey](): {Kind: Hex, Length: len(chain.PublicKey{})},
	reflect.TypeFor[chain.Signature](): {Kind: Hex, Length: len(chain.Signature{})},
}

var scalars = map[reflect.Kind]Kind{
	reflect.Bool: Bool, reflect.Uint8: Uint8, reflect.Uint16: Uint16, reflect.Uint32: Uint32, reflect.Uint64: Uint64,
}

type derivation struct {
	isEncoded bool
	// parents are the types being described, so that a recursive one ends.
	parents []reflect.Type
}

// of describes a type with the bound of its field's max tag, which it hands on as package codec does.
func (d derivation) of(t reflect.Type, limit int) Type {
	if described, is := known[t]; is {
		return described
	}
	if slices.Contains(d.parents, t) {
		return Type{Kind: Any}
	}
	switch d.parents = append(slices.Clip(d.parents), t); {
	case t == reflect.TypeFor[chain.Bytes]():
		return Type{Kind: Hex, Max: limit}
	case !hasOwnJSON(t):
		return d.parts(t, limit)
	case isPairs(t):
		return Type{Kind: Map, Max: limit, Element: new(d.of(t.Elem().Field(1).Type, limitOf(t.Elem().Field(1))))}
	}
	parts := d.parts(t, limit)
	if mayMisread(t, parts) {
		// A struct of one field has that field's encoding.
		parts = Type{Kind: Struct, Fields: []Field{{Name: wrapperField, Type: parts}}, isRaw: t == rawJSON}
	}
	return d.custom(parts)
}

// mayMisread reports whether a type's own code could take the JSON of its parts for another value, as one that holds
// cents and reads 12 as 1,200 does. Then one text would be signed in two ways, with the code and without.
func mayMisread(t reflect.Type, parts Type) bool {
	switch reflect.New(t).Interface().(type) {
	case json.Unmarshaler:
		return true
	case encoding.TextUnmarshaler:
		return parts.Kind == Base64 || parts.Kind == String
	}
	return false
}

func (d derivation) custom(parts Type) Type {
	if parts.Custom = true; d.isEncoded {
		return parts
	}
	return Type{Kind: Any}
}

func hasOwnJSON(t reflect.Type) bool {
	switch reflect.New(t).Interface().(type) {
	case json.Marshaler, json.Unmarshaler, encoding.TextMarshaler, encoding.TextUnmarshaler:
		return true
	}
	return false
}

// isPairs reports whether a type is a list of names and values that JSON shows as an object. That is how
// arguments hold a map, which itself has no encoding.
func isPairs(t reflect.Type) bool {
	if !holdsPairs(t) {
		return false
	}
	empty, _ := json.Marshal(reflect.MakeSlice(t, 0, 0).Interface())
	return string(empty) == "{}"
}

func holdsPairs(t reflect.Type) bool {
	return t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Struct && t.Elem().NumField() == 2 && t.Elem().Field(0).Type == reflect.TypeFor[string]()
}

func (d derivation) parts(t reflect.Type, limit int) Type {
	switch kind := t.Kind(); {
	case kind == reflect.String:
		return Type{Kind: String, Max: limit}
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8 && !hasOwnJSON(t.Elem()):
		return Type{Kind: Base64, Max: limit}
	case kind == reflect.Slice:
		return Type{Kind: List, Max: limit, Element: new(d.of(t.Elem(), 0))}
	case kind == reflect.Array:
		return Type{Kind: Array, Length: t.Len(), Element: new(d.of(t.Elem(), limit))}
	case kind == reflect.Pointer:
		return Type{Kind: Optional, Element: new(d.of(t.Elem(), limit))}
	case kind == reflect.Map:
		return Type{Kind: Map, Element: new(d.of(t.Elem(), 0))}
	case kind == reflect.Struct:
		return d.structure(t)
	default:
		return Type{Kind: cmp.Or(scalars[kind], Any)}
	}
}

// structure lifts the fields of an embedded struct, as JSON does. Where the order of the encoding does not
// allow that, the struct keeps its own name and the whole is Custom.
func (d derivation) structure(t reflect.Type) Type {
	var lifted, nested []Field
	isPlain := true
	for member := range t.Fields() {
		tag := member.Tag.Get("json")
		if !d.isEncoded && (tag == "-" || !member.IsExported() && !member.Anonymous) {
			continue
		}
		field := d.field(member)
		if nested = append(nested, field); !isEmbedded(member) {
			lifted = append(lifted, field)
		} else if field.Type.Kind == Struct && !field.Added {
			lifted, isPlain = append(lifted, field.Type.Fields...), isPlain && !field.Type.Custom
		} else {
			isPlain = false
		}
	}
	names := mapped(lifted, func(f Field) string { return f.Name })
	if slices.Sort(names); isPlain && len(slices.Compact(names)) == len(lifted) {
		return Type{Kind: Struct, Fields: lifted}
	}
	return d.custom(Type{Kind: Struct, Fields: nested, lifted: d.liftAll(t)})
}

// liftAll gives a struct's fields as package json reads them, where an outer one hides an embedded one of its name.
func (d derivation) liftAll(t reflect.Type) []Field {
	var fields, inner []Field
	for member := range t.Fields() {
		field, embedded := d.field(member), member.Type
		if embedded.Kind() == reflect.Pointer {
			embedded = embedded.Elem()
		}
		if !isEmbedded(member) || embedded.Kind() != reflect.Struct {
			fields = append(fields, field)
		} else if !slices.Contains(d.parents, embedded) {
			for _, lifted := range (derivation{d.isEncoded, append(slices.Clip(d.parents), embedded)}).liftAll(embedded) {
				lifted.Optional = lifted.Optional || field.Optional
				inner = append(inner, lifted)
			}
		}
	}
	for _, field := range inner {
		if !slices.ContainsFunc(fields, func(outer Field) bool { return outer.Name == field.Name }) {
			fields = append(fields, field)
		}
	}
	return fields
}

func isEmbedded(member reflect.StructField) bool {
	tag := member.Tag.Get("json")
	return member.Anonymous && (tag == "" || tag[0] == ',')
}

func (d derivation) field(member reflect.StructField) Field {
	options := strings.Split(member.Tag.Get("json"), ",")
	f := Field{Name: cmp.Or(options[0], member.Name), Type: d.of(member.Type, limitOf(member)), Added: member.Tag.Get("codec") == "added"}
	has := func(option string) bool { return slices.Contains(options[1:], option) }
	if f.Optional = f.Added || f.Type.Kind == Optional || has("omitempty") || has("omitzero"); f.Name == "-" {
		f.Name, f.Optional = member.Name, true
	}
	if has("string") {
		f.Type = d.custom(f.Type)
	}
	return f
}

func limitOf(member reflect.StructField) int {
	// Package codec refuses a tag that is not a number.
	limit, _ := strconv.Atoi(member.Tag.Get("max"))
	return limit
}
