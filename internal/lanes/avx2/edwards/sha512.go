//go:build goexperiment.simd && amd64

package edwards

import (
	"crypto/sha512"
	"encoding/binary"
)

// A hasher is the room for one message. AVX2 cannot rotate, so its lanes would gain little on the library.
type hasher struct{ message [96]byte }

func setUpHash() {}

// challenges sets out[i] to SHA-512(R, key, digest) of all[i], read as a little-endian number.
func (h *hasher) challenges(out []wide, all []Signed) {
	for i := range all {
		s := &all[i]
		*(*[32]byte)(h.message[:]), *(*[32]byte)(h.message[32:]), *(*[32]byte)(h.message[64:]) = [32]byte(s.Signature[:]), s.Key, s.Digest
		hash := sha512.Sum512(h.message[:])
		for word := range out[i] {
			out[i][word] = binary.LittleEndian.Uint64(hash[8*word:])
		}
	}
}
