package schema

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
)

// Encode turns an operation's arguments in JSON into its body. An error names the field that is wrong,
// missing or unknown.
func (t Type) Encode(text []byte) ([]byte, error) { return new(encoder).run(&t, text) }

// Check is Encode without the result, for JSON that the application's own code will read. So it takes
// anything for a part that such code may read.
func (t Type) Check(text []byte) error {
	_, err := newChecker().run(&t, text)
	return err
}

// mostValues bounds the zeros that a node's description can ask for, far above what fits in a transaction.
const mostValues = 16 * chain.MaxTxBytes

var errTooLarge = errors.New("it is too large")

type encoder struct {
	out        []byte
	onlyChecks bool
	values     int
	// unwrapped is whether some value was in the form that needs none of its type's code.
	unwrapped bool
}

func newChecker() *encoder { return &encoder{onlyChecks: true} }

// leftOut stands for the value of an optional field that the JSON lacks.
type leftOut struct{}

func parse(text []byte) (value any, _ error) {
	if !json.Valid(text) {
		return nil, errors.New("it is not JSON")
	}
	// A map's names may differ only in their capitals. A struct checks its own.
	if err := CheckDistinct(text, func(name string) string { return name }); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err := decoder.Decode(&value)
	return value, err
}

func (e *encoder) run(t *Type, text []byte) ([]byte, error) {
	value, err := parse(text)
	if err == nil {
		err = e.write(t, value, "")
	}
	return e.out, err
}

func (e *encoder) write(t *Type, value any, path string) error {
	if e.values += 1 + len(path)/256; e.values > mostValues {
		return errTooLarge
	}
	e.unwrapped = e.unwrapped || t.wraps(value)
	switch holdsOthers := t.Element != nil; {
	case e.onlyChecks && t.mayReadItself(value):
		return at(path, t.checkOwnValue(value))
	case e.onlyChecks && t.lifted != nil:
		return e.writeStruct(&Type{Kind: Struct, Fields: t.lifted}, value, path)
	case t.Kind == Struct:
		return e.writeStruct(t, value, path)
	case t.Kind == Array && holdsOthers, t.Kind == List && holdsOthers && value != (leftOut{}):
		return e.writeList(t, value, path)
	case value == leftOut{}:
		return e.writeZero(t)
	case t.Kind == Optional && value == nil:
		return e.writeZero(t)
	case t.Kind == Optional && holdsOthers:
		e.out = append(e.out, 1)
		return e.write(t.Element, value, path)
	case t.Kind == Map && holdsOthers:
		return e.writeMap(t, value, path)
	}
	return at(path, e.writeScalar(t, value))
}

func (e *encoder) writeZero(t *Type) error {
	size := max(t.Length, 1)
	if t.Kind == Address {
		size = len(chain.Address{})
	}
	if size > chain.MaxTxBytes-len(e.out) && !e.onlyChecks {
		return errTooLarge
	}
	e.out = append(e.out, make([]byte, min(size, chain.MaxTxBytes))...)
	return nil
}

func at(path string, err error) error {
	if err == nil || path == "" {
		return err
	}
	return fmt.Errorf("field %.200q: %w", strings.TrimPrefix(path, "."), err)
}

func mismatch(value any, want string) error {
	text, _ := json.Marshal(value) // It came from JSON.
	return fmt.Errorf("%.60s is not %s", text, want)
}

func (e *encoder) writeStruct(t *Type, value any, path string) error {
	given, isObject := value.(map[string]any)
	if !isObject && value != (leftOut{}) {
		return at(path, mismatch(value, "an object"))
	}
	values := map[int]any{}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		i := slices.IndexFunc(t.Fields, func(f Field) bool { return f.Name == name })
		if i < 0 {
			// Go reads JSON without regard to case, so a type needs no tags.
			i = slices.IndexFunc(t.Fields, func(f Field) bool { return strings.EqualFold(f.Name, name) })
		}
		if _, repeated := values[i]; i < 0 || repeated {
			return at(path+"."+name, errors.New("there is no such field"))
		}
		values[i] = given[name]
	}
	end := len(e.out)
	for i, field := range t.Fields {
		member, start := values[i], len(e.out)
		if member == nil && isObject && !field.Optional {
			return at(path+"."+field.Name, errors.New("it is missing"))
		} else if member == nil {
			member = leftOut{}
		}
		if err := e.write(&field.Type, member, path+"."+field.Name); err != nil {
			return err
		}
		if !field.Added || len(bytes.TrimLeft(e.out[start:], "\x00")) > 0 {
			end = len(e.out)
		}
	}
	e.out = e.out[:end]
	return nil
}

func (e *encoder) writeList(t *Type, value any, path string) error {
	items, isList := value.([]any)
	switch {
	case value == leftOut{} && t.Length > mostValues-e.values:
		return errTooLarge
	case value == leftOut{}:
		items = slices.Repeat([]any{value}, max(t.Length, 0))
		e.values += len(items)
	case !isList:
		return at(path, mismatch(value, "a list"))
	}
	if err := e.writeLength(t, len(items), "elements"); err != nil {
		return at(path, err)
	}
	for i, item := range items {
		if err := e.write(t.Element, item, fmt.Sprintf("%s[%d]", path, i)); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) writeMap(t *Type, value any, path string) error {
	entries, isObject := value.(map[string]any)
	if !isObject {
		return at(path, mismatch(value, "an object"))
	}
	if err := e.writeLength(t, len(entries), "entries"); err != nil {
		return at(path, err)
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		e.out = append(binary.AppendUvarint(e.out, uint64(len(name))), name...)
		if err := e.write(t.Element, entries[name], path+"."+name); err != nil {
			return err
		}
	}
	return nil
}

// writeLength checks a length, and writes it unless the type fixes it.
func (e *encoder) writeLength(t *Type, length int, unit string) error {
	switch isFixed := t.Kind == Array || t.Length > 0; {
	case isFixed && length != t.Length:
		return fmt.Errorf("it has %d %s, not %d", length, unit, t.Length)
	case t.Max > 0 && length > t.Max:
		return fmt.Errorf("it has %d %s, over the limit of %d", length, unit, t.Max)
	case !isFixed:
		e.out = binary.AppendUvarint(e.out, uint64(length))
	}
	return nil
}

var widths = map[Kind]int{Uint8: 8, Uint16: 16, Uint32: 32, Uint64: 64}

func (e *encoder) writeScalar(t *Type, value any) error {
	switch width := widths[t.Kind]; {
	case width > 0:
		digits, _ := value.(json.Number)
		n, err := strconv.ParseUint(digits.String(), 10, width)
		if err != nil {
			return mismatch(value, fmt.Sprintf("a whole number from 0 to %d", ^uint64(0)>>(64-width)))
		}
		if t.Kind == Uint8 {
			e.out = append(e.out, byte(n))
		} else {
			e.out = binary.AppendUvarint(e.out, n)
		}
	case t.Kind == Bool && value == true:
		e.out = append(e.out, 1)
	case t.Kind == Bool && value == false:
		e.out = append(e.out, 0)
	case t.Kind == Bool:
		return mismatch(value, "true or false")
	default:
		return e.writeText(t, value)
	}
	return nil
}
