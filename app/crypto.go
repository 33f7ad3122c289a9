package app

import (
	"crypto/sha256"

	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// The node does these for a module, in which one check of a signature would take most of a transaction's fuel.

// SHA256 hashes a message. It costs what a read of that size does.
func (v *View) SHA256(message []byte) chain.Hash {
	if guest.IsInside {
		hash, _ := guest.Call(abi.SHA256, message, nil, nil)
		return chain.Hash(hash)
	}
	v.spend(len(message))
	return sha256.Sum256(message)
}

// VerifyEd25519 reports whether a signature of 64 bytes is that of a key of 32, under ZIP-215 as Harbor's own are.
func (v *View) VerifyEd25519(key, message, signature []byte) bool {
	if guest.IsInside {
		_, isValid := guest.Call(abi.VerifyEd25519, key, message, signature)
		return isValid
	}
	v.Spend(chain.Ed25519Work)
	v.spend(len(message))
	return len(key) == len(chain.PublicKey{}) && len(signature) == len(chain.Signature{}) &&
		chain.PublicKey(key).VerifyMessage(message, chain.Signature(signature))
}

// VerifyP256 checks an ECDSA signature on the SHA-256 of a message, as passkeys make them. The key is a point in
// 65 bytes, uncompressed, or a bound passkey. The signature is r and then s, in 32 bytes each. Anyone can turn a valid one into
// another, so never take a signature for the name of what it signs.
func (v *View) VerifyP256(key, message, signature []byte) bool {
	if guest.IsInside {
		_, isValid := guest.Call(abi.VerifyP256, key, message, signature)
		return isValid
	}
	v.Spend(chain.P256Work)
	if v.Rules >= chain.GuardedRules {
		key = chain.PointOf(key)
	}
	return chain.VerifyP256(key, v.SHA256(message), signature)
}
