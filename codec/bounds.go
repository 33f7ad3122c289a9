package codec

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"unicode/utf8"
)

// A bounds function reports what Decode would refuse in a value. It is nil for a type of which
// every value decodes.
type bounds func(v reflect.Value) error

// CheckBounds returns the error that Decode would give for the encoding of *value: a length over
// its `max` tag, or a string that is not UTF-8. Encode checks neither.
func CheckBounds[T any](value *T) error {
	return planFor(reflect.TypeFor[T]()).bounds.check(reflect.ValueOf(value).Elem())
}

func (b bounds) check(v reflect.Value) error {
	if b == nil {
		return nil
	}
	return b(v)
}

var errNotText = errors.New("text is not valid UTF-8")

func errOverLimit(length uint64, limit int) error {
	return fmt.Errorf("length %d is over the limit of %d", length, limit)
}

func stringBounds(limit int) bounds {
	length := sliceBounds(nil, limit)
	return func(v reflect.Value) error {
		if !utf8.ValidString(v.String()) {
			return errNotText
		}
		return length(v)
	}
}

func sliceBounds(element bounds, limit int) bounds {
	return func(v reflect.Value) (err error) {
		if v.Len() > limit {
			return errOverLimit(uint64(v.Len()), limit)
		}
		for i := 0; element != nil && i < v.Len() && err == nil; i++ {
			err = element(v.Index(i))
		}
		return err
	}
}

func pointerBounds(element bounds) bounds {
	return func(v reflect.Value) error {
		if v.IsNil() {
			return nil
		}
		return element.check(v.Elem())
	}
}

func partsBounds(parts []*plan, part func(reflect.Value, int) reflect.Value, name func(int) string) bounds {
	if !slices.ContainsFunc(parts, func(p *plan) bool { return p.bounds != nil }) {
		return nil
	}
	return func(v reflect.Value) error {
		for i, each := range parts {
			if each.bounds == nil {
				continue
			}
			if err := each.bounds(part(v, i)); err != nil {
				return fmt.Errorf("%s: %w", name(i), err)
			}
		}
		return nil
	}
}
