// Package edwards checks batches of Ed25519 signatures in vector lanes. It tests ZIP-215's equation,
// with a random z out of 2^128 for each signature (R, S) by a key A:
//
//	8 · (Σ z·R + Σ (z·k)·A − (Σ z·S)·B) = 0,  where k = SHA-512(R, A, digest)
//
// A batch passes through these files in turn:
//
//	sha512.go  hashes each signature
//	batch.go   draws each z, and gives each distinct key one term, with the arithmetic of scalar.go
//	decode.go  finds the x of a vector of points at once, which is a square root
//	sum.go     adds up the multiples, by tables.go if they are few and by buckets.go if they are many
//	point.go   has the curve's formulas, for a vector of points and for one point spread over four lanes
//	width.go   moves points between lanes
//
// Only an acceptance may be believed. Package chain puts every refusal to the library, and
// journal/vector-signatures.md tells what else guards against a wrong answer.
package edwards

// A Signed is one signature with what is needed to check it.
type Signed struct {
	Key, Digest [32]byte
	Signature   [64]byte
	// Prepared is nil, or what Prepare returned for Key.
	Prepared *Prepared
}
