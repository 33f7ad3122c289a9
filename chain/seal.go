package chain

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/big"
	"slices"

	"harbor/internal/shorthash"
)

// An AccountKey is a public key that signs transactions: 32 bytes of Ed25519, or 65 of P-256. Those are an
// uncompressed point, or a bound passkey.
type AccountKey = Bytes

const (
	p256KeyBytes = 65
	// p256Tag comes before such a key in what is hashed for its address.
	p256Tag = 2
)

// AddressOf returns the account that a key controls on every ledger. A keychain names the key by that too.
func AddressOf(key AccountKey) Address {
	if len(key) == len(PublicKey{}) {
		return PublicKey(key).Address()
	}
	digest := shorthash.Sum(append([]byte{p256Tag}, key...))
	return Address(digest[:])
}

// A Seal is one key's signature on a transaction. One of P-256 is r and then s, in 32 bytes each.
type Seal struct {
	Key       AccountKey `max:"65"`
	Signature Signature
	// Assertion is set if the key is a passkey, which signs the digest only as a part of it.
	Assertion *Assertion
}

func (s *Seal) isEd25519() bool { return len(s.Key) == len(PublicKey{}) }

func (s *Seal) isWellFormed() bool {
	return len(s.Key) == p256KeyBytes || s.isEd25519() && s.Assertion == nil
}

// Verify reports whether the seal is its key's on a digest.
func (s *Seal) Verify(digest Hash) bool {
	switch a := s.Assertion; {
	case s.isEd25519():
		return a == nil && PublicKey(s.Key).Verify(digest, s.Signature)
	case a == nil:
		return VerifyP256(s.Key, shorthash.Sum(digest[:]), s.Signature[:])
	default:
		client := shorthash.Sum(a.Client)
		return a.isOf(digest) && a.suits(s.Key) && VerifyP256(PointOf(s.Key), shorthash.Sum(slices.Concat(a.Authenticator, client[:])), s.Signature[:])
	}
}

// VerifyP256 checks an ECDSA signature on a message's SHA-256.
func VerifyP256(key []byte, hash Hash, signature []byte) bool {
	const half = len(Signature{}) / 2
	point, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), key)
	return err == nil && len(signature) == 2*half &&
		ecdsa.Verify(point, hash[:], new(big.Int).SetBytes(signature[:half]), new(big.Int).SetBytes(signature[half:]))
}

// AccountKey returns the public key. With Seal, it lets a key in memory stand wherever one in a key service can.
func (k PrivateKey) AccountKey() AccountKey {
	public := k.Public()
	return public[:]
}

// Seal signs a transaction's digest. It never fails.
func (k PrivateKey) Seal(_ context.Context, digest Hash) (Seal, error) {
	return Seal{Key: k.AccountKey(), Signature: k.Sign(digest)}, nil
}
