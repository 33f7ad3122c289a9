package state

import (
	"math/bits"

	"harbor/app"
)

// A position names one bit of a key. Each byte counts as nine bits: a 1 that says that the byte is
// there, then its own from the highest down. Past its end a key is all zeros. So a key sorts before
// those that extend it, as in bytes.Compare. Bit j of byte i is at position 16i+j.
type position uint16

// endPosition is above every position in which two stored keys can differ.
const endPosition position = 16 * app.MaxKeyBytes

// side returns the bit of key at p: 0 for a branch's left child, 1 for its right.
func (p position) side(key []byte) uint {
	index := int(p >> 4)
	if index >= len(key) {
		return 0
	}
	return (0x100 | uint(key[index])) << (p & 15) >> 8 & 1
}

// firstDifference returns the lowest position in which two different keys differ.
func firstDifference(a, b []byte) position {
	shared := min(len(a), len(b))
	for i := range shared {
		if a[i] != b[i] {
			return position(16*i + 1 + bits.LeadingZeros8(a[i]^b[i]))
		}
	}
	return position(16 * shared)
}
