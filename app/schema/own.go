package schema

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"harbor/chain"
)

// This file is about types that read their own JSON. Package json fits any list to an array and any object to a
// struct, without a word, and nothing outside an UnmarshalJSON can see that it did. So no list or object reaches
// such code before the description has checked it.

// wrapperField holds a value as its type's parts, where the type's own code could misread those.
const wrapperField = "encoded"

func (t *Type) hasWrapper() bool {
	return t.Custom && len(t.Fields) == 1 && t.Fields[0].Name == wrapperField
}

// wraps reports whether a value is given in the type's wrapper.
func (t *Type) wraps(value any) bool {
	given, _ := value.(map[string]any)
	for name := range given {
		if t.hasWrapper() && strings.EqualFold(name, wrapperField) {
			return true
		}
	}
	return false
}

// mayReadItself reports whether a value goes to the type's own code. Without a wrapper, that code takes only text.
func (t *Type) mayReadItself(value any) bool {
	_, isText := value.(string)
	return t.Kind == Any || t.hasWrapper() || t.Custom && isText
}

// rawJSON keeps its text as it is, and so can drop or add nothing.
var rawJSON = reflect.TypeFor[json.RawMessage]()

// checkOwnValue refuses what the type's own code could read in part.
func (t *Type) checkOwnValue(value any) error {
	switch value.(type) {
	case []any, map[string]any:
		if t.hasWrapper() && !t.wraps(value) && !t.isRaw {
			return errors.New("the application's own code reads this value, so it cannot be a list or an object")
		}
	}
	return nil
}

// CheckDecoders refuses arguments that hold a struct, an array or a slice with an UnmarshalJSON. It runs none of
// the type's code, so a node may call it.
func CheckDecoders[T any]() error {
	return checkDecoders(reflect.TypeFor[T](), map[reflect.Type]bool{rawJSON: true})
}

func checkDecoders(t reflect.Type, passed map[reflect.Type]bool) error {
	kind := t.Kind()
	if passed[t] || kind != reflect.Struct && kind != reflect.Array && kind != reflect.Slice && kind != reflect.Pointer {
		return nil
	}
	passed[t] = true
	// Pairs stand for a map, which the description checks like any other.
	if _, reads := reflect.New(t).Interface().(json.Unmarshaler); reads && !holdsPairs(t) {
		return fmt.Errorf("the %v %v has an UnmarshalJSON, which could pad a short list or drop a field unseen; "+
			"move its rules to a Check method, or read it from a string with UnmarshalText", kind, t)
	}
	if kind != reflect.Struct {
		return checkDecoders(t.Elem(), passed)
	}
	for field := range t.Fields() {
		if err := checkDecoders(field.Type, passed); err != nil {
			return err
		}
	}
	return nil
}

// EncodeWith is Encode for a program that has the type's own code, which read runs. That code knows nothing of
// wrappers, so a text with one is encoded as it would be without the code.
func (t Type) EncodeWith(text []byte, read func(text []byte) (body []byte, _ error)) ([]byte, error) {
	whole, err := parse(text)
	if err != nil {
		return nil, err
	}
	checker, plain := newChecker(), new(encoder)
	refused := checker.write(&t, whole, "")
	if err := plain.write(&t, whole, ""); checker.unwrapped || plain.unwrapped {
		return plain.out, err
	}
	if refused != nil {
		return nil, refused
	}
	body, err := read(text)
	if err == nil && len(body) > chain.MaxTxBytes {
		return nil, errTooLarge
	}
	return body, err
}
