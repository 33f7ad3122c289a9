package codec

import (
	"errors"
	"slices"
	"unsafe"
)

var errAddedZero = errors.New("an added field is written out, though it and all after it are zero")

// appendAdded writes the fields that are tagged as added, up to the last that is not zero.
func appendAdded(out []byte, added [][]field, value unsafe.Pointer) []byte {
	end := len(out)
	for _, fields := range added {
		start := len(out)
		if out = appendFields(out, fields, value); !isZero(out[start:]) {
			end = len(out)
		}
	}
	return out[:end]
}

func readAdded(in []byte, added [][]field, value unsafe.Pointer) (_ []byte, err error) {
	for i := 0; err == nil && len(in) > 0 && i < len(added); i++ {
		before := in
		if in, err = readFields(in, added[i], value); err == nil && len(in) == 0 && isZero(before) {
			err = errAddedZero
		}
	}
	return in, err
}

// isZero reports whether an encoding is that of a zero value, which alone has only zero bytes.
func isZero(encoded []byte) bool {
	return !slices.ContainsFunc(encoded, func(b byte) bool { return b != 0 })
}
