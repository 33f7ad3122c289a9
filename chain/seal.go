package chain

import (
	"context"
	"crypto/sha256"
)

// An AccountKey is a public key that signs transactions: 32 bytes of Ed25519.
type AccountKey = Bytes

// AddressOf returns the account that a key controls on every ledger.
func AddressOf(key AccountKey) Address {
	digest := sha256.Sum256(append([]byte{byte(SchemeEd25519)}, key...))
	return Address(digest[:])
}

// A Seal is one key's signature on a transaction.
type Seal struct {
	Key       AccountKey
	Signature Signature
}

// Verify reports whether the seal is its key's on a digest.
func (s *Seal) Verify(digest Hash) bool {
	return len(s.Key) == len(PublicKey{}) && PublicKey(s.Key).Verify(digest, s.Signature)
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
