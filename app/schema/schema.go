// Package schema describes an application's operations and queries, so that a program without its code can
// use them by name. A description is derived from the Go types, and docs/api.md gives its JSON.
package schema

import (
	"fmt"
	"slices"
	"strings"
)

// An Application lists what a ledger can do.
type Application struct {
	Name       string      `json:"name"`
	Operations []Operation `json:"operations"`
	Queries    []Query     `json:"queries"`
}

// An Operation is a kind of change, and the form of its arguments.
type Operation struct {
	Name      string `json:"name"`
	Arguments Type   `json:"arguments"`
	// Since is the version of the application that brought it.
	Since uint32 `json:"since"`
}

// A Query is a question, and the forms of its request and its answer.
type Query struct {
	Name    string `json:"name"`
	Request Type   `json:"request"`
	Answer  Type   `json:"answer"`
}

// A Type says how a value is written in JSON and, for an operation, in the canonical encoding.
type Type struct {
	Kind Kind `json:"kind"`
	// Max bounds the bytes of text or the length of a list. Length is exact. Either is 0 if it does not apply.
	Max    int `json:"max,omitempty"`
	Length int `json:"length,omitempty"`
	// Element is what a List, an Array, a Map or an Optional holds.
	Element *Type   `json:"element,omitempty"`
	Fields  []Field `json:"fields,omitempty"`
	// Custom marks arguments whose Go type reads a JSON of its own. The rest describes what that type is made of.
	Custom bool `json:"custom,omitempty"`
	// lifted are the fields as package json reads them, for a Struct whose Fields keep an embedded one nested.
	lifted []Field
	// isRaw marks a json.RawMessage.
	isRaw bool
}

// A Field is one member of a Struct. They are in the order of the encoding.
type Field struct {
	Name string `json:"name"`
	Type Type   `json:"type"`
	// Optional means that it is zero if it is left out.
	Optional bool `json:"optional,omitempty"`
	// Added is the tag of package codec: the field is not encoded while it and all after it are zero.
	Added bool `json:"added,omitempty"`
}

// A Kind is a sort of Type.
type Kind string

// The kinds of Type. Any is a part of a query that has no other description.
const (
	Bool     Kind = "bool"
	Uint8    Kind = "uint8"
	Uint16   Kind = "uint16"
	Uint32   Kind = "uint32"
	Uint64   Kind = "uint64"
	String   Kind = "string"
	Address  Kind = "address"
	Time     Kind = "time"
	Duration Kind = "duration"
	Percent  Kind = "percent"
	Hex      Kind = "hex"
	Base64   Kind = "base64"
	List     Kind = "list"
	Array    Kind = "array"
	Map      Kind = "map"
	Optional Kind = "optional"
	Struct   Kind = "struct"
	Any      Kind = "any"
)

// Operation finds an operation by name. The error lists those that there are.
func (a *Application) Operation(name string) (Operation, error) {
	return find(a, "operation", name, a.Operations, func(o Operation) string { return o.Name })
}

// Query finds a query by name. The error lists those that there are.
func (a *Application) Query(name string) (Query, error) {
	return find(a, "query", name, a.Queries, func(q Query) string { return q.Name })
}

func find[T any](a *Application, sort, name string, all []T, nameOf func(T) string) (none T, _ error) {
	names := mapped(all, nameOf)
	if i := slices.Index(names, name); i >= 0 {
		return all[i], nil
	}
	return none, fmt.Errorf("%s has no %s %.40q; it has %s", a.Name, sort, name, strings.Join(names, ", "))
}

func mapped[T any](all []T, text func(T) string) []string {
	texts := make([]string, len(all))
	for i, one := range all {
		texts[i] = text(one)
	}
	return texts
}

// String gives the form for a person, such as {"lot": string, "tags"?: [string]}.
func (t Type) String() string {
	switch {
	case t.Custom:
		t.Custom = false
		return "custom " + t.String()
	case t.Kind == Struct:
		return "{" + strings.Join(mapped(t.Fields, Field.String), ", ") + "}"
	case t.Element == nil:
		return string(t.Kind)
	case t.Kind == Array:
		return fmt.Sprintf("[%d of %v]", t.Length, t.Element)
	case t.Kind == List:
		return fmt.Sprintf("[%v]", t.Element)
	case t.Kind == Map:
		return fmt.Sprintf("{string: %v}", t.Element)
	}
	return t.Element.String()
}

func (f Field) String() string {
	if f.Optional {
		return fmt.Sprintf("%q?: %v", f.Name, f.Type)
	}
	return fmt.Sprintf("%q: %v", f.Name, f.Type)
}
