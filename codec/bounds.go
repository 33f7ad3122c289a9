package codec

import (
	"fmt"
	"unicode/utf8"
	"unsafe"
)

func errOverLimit(length uint64, limit int) error {
	return fmt.Errorf("length %d is over the limit of %d", length, limit)
}

// checkBounds reports what Decode would refuse in a value.
func checkBounds(p *plan, value unsafe.Pointer) (err error) {
	for i := range p.bounded {
		f := &p.bounded[i]
		switch at := unsafe.Add(value, f.offset); f.kind {
		case kindString:
			if text := *(*string)(at); !utf8.ValidString(text) {
				err = errNotText
			} else if len(text) > f.length {
				err = errOverLimit(uint64(len(text)), f.length)
			}
		case kindPointer:
			if element := *(*unsafe.Pointer)(at); element != nil {
				err = checkBounds(f.element, element)
			}
		default:
			slice := (*sliceHeader)(at)
			if slice.length > f.length {
				err = errOverLimit(uint64(slice.length), f.length)
			}
			for i := 0; f.kind == kindSlice && f.element.holdsPointers && i < slice.length && err == nil; i++ {
				err = checkBounds(f.element, slice.at(i, f.element))
			}
		}
		if err != nil {
			return fmt.Errorf("%s%w", f.path, err)
		}
	}
	return nil
}
