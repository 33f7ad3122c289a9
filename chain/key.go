package chain

import (
	"crypto/rand"
	"encoding/hex"
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"harbor/internal/shorthash"
)

// A PublicKey is an Ed25519 public key. Its text form is hexadecimal.
type PublicKey [32]byte

// A Signature is an Ed25519 signature. Its text form is hexadecimal.
type Signature [64]byte

// A PrivateKey signs. It has no text form, so that no log or JSON can leak it by accident.
type PrivateKey struct{ key ed25519.PrivateKey }

// zip215 makes batch and single checks accept exactly the same signatures.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// NewPrivateKey draws a key from the system's randomness.
func NewPrivateKey() PrivateKey {
	var seed [32]byte
	rand.Read(seed[:])
	return KeyFromSeed(seed)
}

// KeyFromSeed derives a key as RFC 8032 does.
func KeyFromSeed(seed [32]byte) PrivateKey { return PrivateKey{ed25519.NewKeyFromSeed(seed[:])} }

// Seed returns the secret that KeyFromSeed takes.
func (k PrivateKey) Seed() [32]byte { return [32]byte(k.key[:32]) }

// Public returns the key that checks k's signatures.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[32:]) }

// Address returns the account that k controls.
func (k PrivateKey) Address() Address { return k.Public().Address() }

// Sign signs a digest. Harbor signs nothing but labelled digests.
func (k PrivateKey) Sign(digest Hash) Signature { return Signature(ed25519.Sign(k.key, digest[:])) }

func (k PrivateKey) String() string { return "private key of " + k.Address().String() }

// Verify reports whether signature is k's on digest.
func (k PublicKey) Verify(digest Hash, signature Signature) bool {
	return k.VerifyMessage(digest[:], signature)
}

// VerifyMessage is Verify for what others sign, which need not be a digest.
func (k PublicKey) VerifyMessage(message []byte, signature Signature) bool {
	return ed25519.VerifyWithOptions(k[:], message, signature[:], zip215)
}

// CheckStrong refuses a key that anyone could sign for, which ZIP-215 alone allows.
func (k PublicKey) CheckStrong() error {
	var point curve.EdwardsPoint
	compressed := curve.CompressedEdwardsY(k)
	if _, err := point.SetCompressedY(&compressed); err != nil || !compressed.IsCanonicalVartime() {
		return errors.New("the key is not an Ed25519 public key")
	}
	if point.IsSmallOrder() || !point.IsTorsionFree() {
		return errors.New("the key is not in the group of Ed25519 keys, so others could sign for it")
	}
	return nil
}

// Address returns the account that the key controls.
func (k PublicKey) Address() Address {
	digest := shorthash.Sum(append(append(make([]byte, 0, 1+len(k)), addressTag...), k[:]...))
	return Address(digest[:len(Address{})])
}

// addressTag comes before a key in what is hashed for its address.
var addressTag = []byte{byte(SchemeEd25519)}

// KeyClaim is the digest that a key signs to show that its holder agrees to a use of it, such as
// serving one validator or one peer link.
func KeyClaim(purpose string, subject []byte) Hash {
	return hashOf("claim", &struct {
		Purpose string
		Subject []byte
	}{purpose, subject})
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText writes the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads a key in hexadecimal.
func (k *PublicKey) UnmarshalText(text []byte) error { return parseHex(k[:], text, "public key") }

// MarshalText writes the signature in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads a signature in hexadecimal.
func (s *Signature) UnmarshalText(text []byte) error { return parseHex(s[:], text, "signature") }
