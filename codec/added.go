package codec

import (
	"errors"
	"reflect"
	"slices"
)

var errAddedZero = errors.New("an added field is written out, though it and all after it are zero")

// withAdded extends the plan of a struct's first fields by those that are tagged as added.
func withAdded(base *plan, first int, added []*plan) *plan {
	p := *base
	p.openEnded = true
	p.encode = func(out []byte, v reflect.Value) []byte {
		out = base.encode(out, v)
		end := len(out)
		for i, each := range added {
			start := len(out)
			if out = each.encode(out, v.Field(first+i)); !isZero(out[start:]) {
				end = len(out)
			}
		}
		return out[:end]
	}
	p.decode = func(in []byte, v reflect.Value) ([]byte, error) {
		in, err := base.decode(in, v)
		for i := 0; err == nil && len(in) > 0 && i < len(added); i++ {
			before := in
			if in, err = added[i].decode(in, v.Field(first+i)); err == nil && len(in) == 0 && isZero(before) {
				err = errAddedZero
			}
		}
		return in, err
	}
	return &p
}

// isZero reports whether an encoding is that of a zero value, which alone has only zero bytes.
func isZero(encoded []byte) bool {
	return !slices.ContainsFunc(encoded, func(b byte) bool { return b != 0 })
}
