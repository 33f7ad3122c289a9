package chain

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A Signed is one signature with what is needed to check it.
type Signed struct {
	Key       PublicKey
	Digest    Hash
	Signature Signature
}

// batchSize bounds the work that one bad signature wastes. Larger batches are hardly cheaper.
const batchSize = 2048

// VerifyAll checks signatures in batches and returns the indexes of the bad ones, in order. It
// accepts exactly what PublicKey.Verify does, which has the last word on every refusal.
func VerifyAll(all []Signed) (bad []int) {
	for start := 0; start < len(all); start += batchSize {
		part := all[start:min(start+batchSize, len(all))]
		if len(part) > 1 && allHold(part) {
			continue
		}
		for i := range part {
			if !part[i].Key.Verify(part[i].Digest, part[i].Signature) {
				bad = append(bad, start+i)
			}
		}
	}
	return bad
}

// A sum is the terms of a batch equation. Its room is reused, since a block's takes a megabyte.
type sum struct {
	factors []scalar.Scalar
	points  []curve.EdwardsPoint
	byKey   map[PublicKey]int
	random  []byte
}

var sums = sync.Pool{New: func() any { return &sum{byKey: map[PublicKey]int{}} }}

func (s *sum) newTerm() (*scalar.Scalar, *curve.EdwardsPoint) {
	s.factors, s.points = append(s.factors, scalar.Scalar{}), append(s.points, curve.EdwardsPoint{})
	return &s.factors[len(s.factors)-1], &s.points[len(s.points)-1]
}

// allHold tests ZIP-215's batch equation, with a random 128-bit z for each signature (R, S):
//
//	8 · (Σ z·R + Σ (z·k)·A − (Σ z·S)·B) = 0,  where k = SHA-512(R, A, digest)
//
// The library's own batch decodes the key A for every signature, and gives it a term each time.
// Real traffic repeats its senders, so here a key is decoded once and has one term.
func allHold(all []Signed) bool {
	s := sums.Get().(*sum)
	defer sums.Put(s)
	clear(s.byKey)
	s.factors, s.points = s.factors[:0], s.points[:0]
	s.random = append(s.random[:0], make([]byte, 16*len(all))...)
	rand.Read(s.random)

	var sumS, z, product scalar.Scalar
	for i := range all {
		signed := &all[i]
		var wide [32]byte
		copy(wide[:], s.random[16*i:][:16])
		var hashed [96]byte
		copy(hashed[:32], signed.Signature[:32])
		copy(hashed[32:], signed.Key[:])
		copy(hashed[64:], signed.Digest[:])
		k := sha512.Sum512(hashed[:])

		if !scalar.ScMinimalVartime(signed.Signature[32:]) {
			return false
		}
		// The setters fail only on a wrong size.
		_, _ = z.SetBits(wide[:])
		_, _ = product.SetBits(signed.Signature[32:])
		sumS.Add(&sumS, product.Mul(&product, &z))
		factor, point := s.newTerm()
		if factor.Set(&z); !decode(point, [32]byte(signed.Signature[:32])) {
			return false
		}
		term, seen := s.byKey[signed.Key]
		if !seen {
			term, s.byKey[signed.Key] = len(s.points), len(s.points)
			if _, point := s.newTerm(); !decode(point, signed.Key) {
				return false
			}
		}
		_, _ = product.SetBytesModOrderWide(k[:])
		s.factors[term].Add(&s.factors[term], product.Mul(&product, &z))
	}
	factor, point := s.newTerm()
	factor.Neg(&sumS)
	point.Set(curve.ED25519_BASEPOINT_POINT)

	factors, points := make([]*scalar.Scalar, len(s.factors)), make([]*curve.EdwardsPoint, len(s.points))
	for i := range factors {
		factors[i], points[i] = &s.factors[i], &s.points[i]
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(factors, points).IsSmallOrder()
}

func decode(point *curve.EdwardsPoint, encoded [32]byte) bool {
	compressed := curve.CompressedEdwardsY(encoded)
	_, err := point.SetCompressedY(&compressed)
	return err == nil
}
