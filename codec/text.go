package codec

import (
	"errors"
	"hash/maphash"
	"sync/atomic"
	"unicode/utf8"
	"unsafe"
)

var errNotText = errors.New("text is not valid UTF-8")

// A knownText is a short string that was decoded lately. Most are kinds of operation and names of
// validators, which come again and again, and need then be neither checked nor allocated.
type knownText struct {
	length uint8
	bytes  [47]byte
}

// knownTexts holds each in the slot that its hash picks. Two that share a slot only cost allocations.
var (
	knownTexts [4096]atomic.Pointer[knownText]
	textSeed   = maphash.MakeSeed()
)

func (k *knownText) String() string { return unsafe.String(&k.bytes[0], k.length) }

// textOf returns a string that shares no memory with raw.
func textOf(raw []byte) (string, error) {
	var slot *atomic.Pointer[knownText]
	if len(raw) <= len(knownText{}.bytes) {
		slot = &knownTexts[maphash.Bytes(textSeed, raw)%uint64(len(knownTexts))]
		if known := slot.Load(); known != nil && known.String() == string(raw) {
			return known.String(), nil
		}
	}
	switch {
	case !utf8.Valid(raw):
		return "", errNotText
	case slot == nil:
		return string(raw), nil
	}
	known := &knownText{length: uint8(len(raw))}
	copy(known.bytes[:], raw)
	slot.Store(known)
	return known.String(), nil
}
