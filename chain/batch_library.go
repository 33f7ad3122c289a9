package chain

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// libraryVoteBatchSize keeps a sum within the 190 terms up to which the library uses a key's multiples.
const libraryVoteBatchSize = 94

// A sum is ZIP-215's batch equation, with a random 128-bit z for each signature (R, S):
//
//	8 · (Σ z·R + Σ (z·k)·A − (Σ z·S)·B) = 0,  where k = SHA-512(R, A, digest)
//
// The library's own batch decodes the key A for every signature, and gives it a term each time.
// Real traffic repeats its senders, so here a key is decoded once and has one term.
//
// Its room is reused, since a block's takes a megabyte.
type sum struct {
	factors []scalar.Scalar
	points  []curve.EdwardsPoint
	// The keys' terms are apart from the rest, and not yet decoded.
	keyFactors []scalar.Scalar
	keys       []PublicKey
	byKey      map[PublicKey]int
	random     []byte
}

var sums = sync.Pool{New: func() any { return &sum{byKey: map[PublicKey]int{}} }}

func holdsInLibrary(all []Signed) bool {
	s := sums.Get().(*sum)
	defer sums.Put(s)
	return s.gather(all, challengeOf) && s.vanishes()
}

func votesHoldInLibrary(all []Signed) bool {
	s := sums.Get().(*sum)
	defer sums.Put(s)
	for part := range slices.Chunk(all, libraryVoteBatchSize) {
		if !s.gather(part, challengeOf) || !s.vanishesWithCachedKeys() {
			return false
		}
	}
	return true
}

func (s *sum) vanishes() bool {
	for i, key := range s.keys {
		if !decode(s.newTerm(&s.keyFactors[i]), key) {
			return false
		}
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(pointers(s.factors), pointers(s.points)).IsSmallOrder()
}

// expandedKeys holds keys as points with a table of their multiples, 1.5 KB each.
var expandedKeys = keyCache[curve.ExpandedEdwardsPoint]{prepare: func(key [32]byte) *curve.ExpandedEdwardsPoint {
	var point curve.EdwardsPoint
	if !decode(&point, key) {
		return nil
	}
	return curve.NewExpandedEdwardsPoint(&point)
}}

func (s *sum) vanishesWithCachedKeys() bool {
	keys := make([]*curve.ExpandedEdwardsPoint, len(s.keys))
	for i, key := range s.keys {
		if keys[i] = expandedKeys.get(key); keys[i] == nil {
			return false
		}
	}
	return new(curve.EdwardsPoint).
		ExpandedMultiscalarMulVartime(pointers(s.keyFactors), keys, pointers(s.factors), pointers(s.points)).IsSmallOrder()
}

func challengeOf(signed *Signed) [64]byte {
	var hashed [96]byte
	copy(hashed[:32], signed.Signature[:32])
	copy(hashed[32:], signed.Key[:])
	copy(hashed[64:], signed.Digest[:])
	return sha512.Sum512(hashed[:])
}

// gather makes s the equation for some signatures, and reports whether they are well formed.
func (s *sum) gather(all []Signed, challenge func(*Signed) [64]byte) bool {
	clear(s.byKey)
	s.factors, s.points, s.keyFactors, s.keys = s.factors[:0], s.points[:0], s.keyFactors[:0], s.keys[:0]
	s.random = append(s.random[:0], make([]byte, 16*len(all))...)
	rand.Read(s.random)

	var sumS, z, product scalar.Scalar
	for i := range all {
		signed := &all[i]
		var wide [32]byte
		copy(wide[:], s.random[16*i:][:16])
		k := challenge(signed)
		if !scalar.ScMinimalVartime(signed.Signature[32:]) {
			return false
		}
		// The setters fail only on a wrong size.
		_, _ = z.SetBits(wide[:])
		_, _ = product.SetBits(signed.Signature[32:])
		sumS.Add(&sumS, product.Mul(&product, &z))

		if !decode(s.newTerm(&z), [32]byte(signed.Signature[:32])) {
			return false
		}
		term, seen := s.byKey[signed.Key]
		if !seen {
			term, s.byKey[signed.Key] = len(s.keys), len(s.keys)
			s.keyFactors, s.keys = append(s.keyFactors, scalar.Scalar{}), append(s.keys, signed.Key)
		}
		_, _ = product.SetBytesModOrderWide(k[:])
		s.keyFactors[term].Add(&s.keyFactors[term], product.Mul(&product, &z))
	}
	s.newTerm(sumS.Neg(&sumS)).Set(curve.ED25519_BASEPOINT_POINT)
	return true
}

// newTerm adds a term, and returns its point for the caller to set.
func (s *sum) newTerm(factor *scalar.Scalar) *curve.EdwardsPoint {
	s.factors, s.points = append(s.factors, *factor), append(s.points, curve.EdwardsPoint{})
	return &s.points[len(s.points)-1]
}

func pointers[T any](values []T) []*T {
	each := make([]*T, len(values))
	for i := range values {
		each[i] = &values[i]
	}
	return each
}

func decode(point *curve.EdwardsPoint, encoded [32]byte) bool {
	compressed := curve.CompressedEdwardsY(encoded)
	_, err := point.SetCompressedY(&compressed)
	return err == nil
}
