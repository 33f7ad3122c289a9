package schema

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// wrapperField holds a value as its type's parts, where the type's own code could misread those.
const wrapperField = "encoded"

// wraps reports whether a value is given in the type's wrapper.
func (t *Type) wraps(value any) bool {
	given, _ := value.(map[string]any)
	for name := range given {
		if t.Custom && len(t.Fields) == 1 && t.Fields[0].Name == wrapperField && strings.EqualFold(name, wrapperField) {
			return true
		}
	}
	return false
}

// A part is a value within some JSON.
type part struct {
	path  string
	value any
}

// EncodeWith is Encode for a program that has the type's own code, which read runs. That code knows nothing of
// wrappers, so a text with one is encoded as it would be without the code. A field that the code ignores is refused.
func (t Type) EncodeWith(text []byte, read func(text []byte) (body []byte, _ error)) ([]byte, error) {
	whole, err := parse(text)
	if err != nil {
		return nil, err
	}
	checker, plain := encoder{onlyChecks: true}, encoder{}
	if err := checker.write(&t, whole, ""); err != nil {
		return nil, err
	}
	if err := plain.write(&t, whole, ""); checker.unwrapped || plain.unwrapped {
		return plain.out, err
	}
	body, err := read(text)
	if err != nil {
		return nil, err
	}
	isSame := func() bool {
		altered, _ := json.Marshal(whole) // It came from JSON.
		other, err := read(altered)
		return err == nil && bytes.Equal(other, body)
	}
	for _, custom := range checker.unchecked {
		if err := checkUsed(custom, isSame); err != nil {
			return nil, err
		}
	}
	return body, nil
}

// standIns are of every sort that JSON has. Code that reads a field refuses one of them, or gives another body for it.
var standIns = []any{true, false, json.Number("1"), json.Number("2"), "a", "b", []any{}, map[string]any{}}

// checkUsed refuses a field whose value does not matter. Package json cannot say so: its check for unknown
// fields does not reach into a type's own UnmarshalJSON.
func checkUsed(p part, isSame func() bool) error {
	items, _ := p.value.([]any)
	for i, item := range items {
		if err := checkUsed(part{fmt.Sprintf("%s[%d]", p.path, i), item}, isSame); err != nil {
			return err
		}
	}
	fields, _ := p.value.(map[string]any)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		field := part{p.path + "." + name, fields[name]}
		matters := slices.ContainsFunc(standIns, func(other any) bool {
			fields[name] = other
			return !isSame()
		})
		if fields[name] = field.value; !matters {
			return at(field.path, errors.New("the application does not read it"))
		}
		if err := checkUsed(field, isSame); err != nil {
			return err
		}
	}
	return nil
}
