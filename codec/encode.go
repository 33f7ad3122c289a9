package codec

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

func appendFields(out []byte, fields []field, value unsafe.Pointer) []byte {
	for i := range fields {
		f := &fields[i]
		switch at := unsafe.Add(value, f.offset); f.kind {
		case kindBool, kindByte:
			out = append(out, *(*byte)(at))
		case kindUint16:
			out = binary.AppendUvarint(out, uint64(*(*uint16)(at)))
		case kindUint32:
			out = binary.AppendUvarint(out, uint64(*(*uint32)(at)))
		case kindUint64:
			out = binary.AppendUvarint(out, *(*uint64)(at))
		case kindByteArray:
			out = append(out, unsafe.Slice((*byte)(at), f.length)...)
		case kindString:
			text := *(*string)(at)
			out = append(binary.AppendUvarint(out, uint64(len(text))), text...)
		case kindBytes:
			bytes := *(*[]byte)(at)
			out = append(binary.AppendUvarint(out, uint64(len(bytes))), bytes...)
		case kindSlice:
			slice := (*sliceHeader)(at)
			out = slices.Grow(binary.AppendUvarint(out, uint64(slice.length)), slice.length*f.element.minSize)
			for i := range slice.length {
				out = appendFields(out, f.element.fields, slice.at(i, f.element))
			}
		case kindPointer:
			if element := *(*unsafe.Pointer)(at); element == nil {
				out = append(out, 0)
			} else {
				out = appendFields(append(out, 1), f.element.fields, element)
			}
		}
	}
	return out
}
