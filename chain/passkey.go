package chain

import (
	"bytes"
	"crypto/elliptic"
	"encoding/base64"
	"slices"

	"harbor/internal/shorthash"
)

// An Assertion is what WebAuthn has a passkey sign: its authenticatorData, and the browser's clientDataJSON.
type Assertion struct {
	Authenticator Bytes `max:"256"`
	Client        Bytes `max:"512"`
}

// The layout of authenticatorData.
const (
	shortestAuthenticator, flagsAt = 37, 32
	userPresent, userVerified      = 1, 4
)

// isOf reports whether a user was present, and was asked to sign a digest. WebAuthn fixes how clientDataJSON
// begins, so that no JSON need be parsed.
func (a *Assertion) isOf(digest Hash) bool {
	opening := `{"type":"webauthn.get","challenge":"` + base64.RawURLEncoding.EncodeToString(digest[:]) + `"`
	return a.has(userPresent) && bytes.HasPrefix(a.Client, []byte(opening))
}

func (a *Assertion) has(flag byte) bool {
	return len(a.Authenticator) >= shortestAuthenticator && a.Authenticator[flagsAt]&flag != 0
}

// A bound passkey signs only once its user has unlocked it, and only on one site. Its key is a compressed point with
// boundMark added to the first byte, and then the SHA-256 of the site's origin. An address covers all of a key, so
// the same point without those terms is another account.
const (
	boundMark       = 0x10
	compressedBytes = 33
)

func isBound(key AccountKey) bool { return len(key) == p256KeyBytes && key[0]&^1 == boundMark+2 }

// suits reports whether the assertion keeps a key's terms.
func (a *Assertion) suits(key AccountKey) bool {
	if !isBound(key) {
		return true
	}
	_, rest, _ := bytes.Cut(a.Client, []byte(`,"origin":"`))
	origin, _, _ := bytes.Cut(rest, []byte(`"`))
	// JSON allows a slash to be escaped.
	return a.has(userVerified) && shorthash.Sum(bytes.ReplaceAll(origin, []byte(`\/`), []byte("/"))) == Hash(key[compressedBytes:])
}

// PointOf returns the uncompressed point of a bound passkey, and any other key as it is.
func PointOf(key AccountKey) []byte {
	if !isBound(key) {
		return key
	}
	x := key[1:compressedBytes]
	_, y := elliptic.UnmarshalCompressed(elliptic.P256(), append([]byte{key[0] - boundMark}, x...))
	if y == nil {
		return nil
	}
	const uncompressed = 4
	return slices.Concat([]byte{uncompressed}, []byte(x), y.FillBytes(make([]byte, len(x))))
}

// HasBoundKey reports whether a bound passkey has signed, which only GuardedRules allow.
func (tx *Tx) HasBoundKey() bool {
	for _, seal := range tx.allSeals {
		if isBound(seal.Key) {
			return true
		}
	}
	return false
}
