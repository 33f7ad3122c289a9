package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// An Address names an account on every ledger of a network. Its text form is Bech32m, "hb1…".
// The zero Address is nobody, and its text form is empty.
type Address [20]byte

const addressPrefix = "hb"

// ReservedAddress derives an account that no key controls, for funds that a ledger's rules hold.
func ReservedAddress(purpose string) Address {
	digest := sha256.Sum256(append(labelled("reserved"), purpose...))
	return Address(digest[:len(Address{})])
}

// ParseAddress reads an address and checks its checksum.
func ParseAddress(text string) (Address, error) {
	prefix, groups, variant, err := bech32.DecodeGeneric(text)
	if _, wrong := errors.AsType[bech32.ErrInvalidChecksum](err); wrong || err == nil && variant != bech32.VersionM {
		return Address{}, fmt.Errorf("address %s has a wrong checksum; look for a mistyped character", Quote(text, 90))
	}
	if err == nil && prefix == addressPrefix {
		raw, err := bech32.ConvertBits(groups, 5, 8, false)
		if err == nil && len(raw) == len(Address{}) {
			return Address(raw), nil
		}
	}
	return Address{}, fmt.Errorf("%s is not an address, which is %s1 and 38 more letters and digits", Quote(text, 80), addressPrefix)
}

// IsZero reports whether a is nobody.
func (a Address) IsZero() bool { return a == Address{} }

func (a Address) String() string {
	if a.IsZero() {
		return ""
	}
	// Neither call can fail on twenty bytes.
	groups, _ := bech32.ConvertBits(a[:], 8, 5, true)
	text, _ := bech32.EncodeM(addressPrefix, groups)
	return text
}

// MarshalText writes the address in Bech32m.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText reads an address in Bech32m, or nobody from empty text.
func (a *Address) UnmarshalText(text []byte) (err error) {
	if len(text) == 0 {
		*a = Address{}
		return nil
	}
	*a, err = ParseAddress(string(text))
	return err
}
