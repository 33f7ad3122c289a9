package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"harbor/codec"
)

// A Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

// hashOf hashes a value under a label, so that no two kinds of value can share a hash.
func hashOf[T any](label string, value *T) Hash {
	return sha256.Sum256(codec.Append(labelled(label), value))
}

func labelled(label string) []byte {
	return append(append(append(make([]byte, 0, 512), "harbor/"...), label...), 0)
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Mark is the start of a block's hash, by which a cursor tells that block from one that has replaced it.
func (h Hash) Mark() uint32 { return binary.BigEndian.Uint32(h[:]) }

// MarshalText writes the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads a hash in hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error { return parseHex(h[:], text, "hash") }

func parseHex(into, text []byte, what string) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("a %s has %d hexadecimal digits, not %d", what, 2*len(into), len(text))
	}
	if _, err := hex.Decode(into, text); err != nil {
		return fmt.Errorf("a %s is hexadecimal: %w", what, err)
	}
	return nil
}

// Bytes is a byte string whose text form is hexadecimal.
type Bytes []byte

// MarshalText writes the bytes in hexadecimal.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText reads bytes in hexadecimal.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}
