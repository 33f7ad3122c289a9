package chain

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// oddPoints are where verifiers disagree: the points of small order, two encodings that are not
// canonical, and one that is not on the curve.
func oddPoints() (points [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		points = append(points, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	overflowed, _ := hex.DecodeString("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f")
	return append(points, [32]byte{0: 1, 31: 0x80}, [32]byte(overflowed), [32]byte{2})
}

// equations are those that this build and this processor can run.
func equations() map[string]equation {
	all := map[string]equation{"library": holdsInLibrary, "library, votes": votesHoldInLibrary}
	for name, w := range map[string]width{"AVX-512": eightLanes, "AVX2": fourLanes} {
		if w.start() == nil {
			all[name], all[name+", votes"] = w.holds, w.votesHold
		}
	}
	return all
}

func addToS(signature *Signature, amount *scalar.Scalar) {
	s, _ := scalar.NewFromBits(signature[32:])
	_ = s.Add(s, amount).ToBytes(signature[32:])
}

func TestTheBatchEquationAgreesWithTheLibrarysSingleCheck(t *testing.T) {
	odd := rapid.SampledFrom(oddPoints())
	signed := rapid.Custom(func(t *rapid.T) Signed {
		key, digest := testKey(rapid.IntRange(0, 3).Draw(t, "key")), Hash{rapid.Byte().Draw(t, "digest")}
		s := Signed{key.Public(), digest, key.Sign(digest)}
		switch rapid.IntRange(0, 24).Draw(t, "flaw") {
		case 20:
			s.Signature[rapid.IntRange(0, 63).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		case 21:
			s.Key = odd.Draw(t, "key")
		case 22, 23:
			r := odd.Draw(t, "R")
			s.Key, s.Signature = odd.Draw(t, "key"), Signature{}
			copy(s.Signature[:], r[:])
		case 24:
			// S plus the order of the group satisfies the equation, but is not reduced.
			var order [32]byte
			_ = scalar.BASEPOINT_ORDER.ToBytes(order[:])
			carry := 0
			for i, b := range order {
				carry += int(s.Signature[32+i]) + int(b)
				s.Signature[32+i], carry = byte(carry), carry>>8
			}
		}
		return s
	})
	rapid.Check(t, func(t *rapid.T) {
		all, good := rapid.SliceOfN(signed, 1, 6).Draw(t, "batch"), true
		for _, s := range all {
			good = good && s.Key.Verify(s.Digest, s.Signature)
		}
		for name, holds := range equations() {
			require.Equal(t, good, holds(all), name)
		}
	})
}

func TestTwoErrorsOfOneKeyDoNotCancel(t *testing.T) {
	key := testKey(1)
	all := []Signed{{key.Public(), Hash{1}, key.Sign(Hash{1})}, {key.Public(), Hash{2}, key.Sign(Hash{2})}}
	require.Empty(t, VerifyAll(all))
	addToS(&all[0].Signature, scalar.One())
	addToS(&all[1].Signature, scalar.New().Neg(scalar.One()))
	require.Equal(t, []int{0, 1}, VerifyAll(all))
	require.Equal(t, []int{0, 1}, VerifyVotes(all))
}

func TestTheLibrarysFactorsHave128RandomBits(t *testing.T) {
	s, ones := sums.New().(*sum), make([]byte, 32)
	all := signedByEach(100)
	require.True(t, s.gather(all, challengeOf))
	for _, factor := range s.factors[:len(all)] {
		var z [32]byte
		require.NoError(t, factor.ToBytes(z[:]))
		for i := range ones {
			ones[i] |= z[i]
		}
	}
	require.Equal(t, slices.Repeat([]byte{0xff}, 16), ones[:16])
}

func signedByEach(count int) []Signed {
	all := make([]Signed, count)
	for i := range all {
		key := KeyFromSeed([32]byte{byte(i), byte(i >> 8)})
		all[i] = Signed{key.Public(), Hash{1}, key.Sign(Hash{1})}
	}
	return all
}

func TestVotesAreJudgedAlikeWhileTheirKeysAreCachedAndForgotten(t *testing.T) {
	all := signedByEach(mostCachedKeys + libraryVoteBatchSize)
	require.Empty(t, VerifyVotes(all))
	last := len(all) - 1
	all[3].Digest, all[last].Key = Hash{2}, all[last-1].Key
	require.Equal(t, []int{3, last}, VerifyVotes(all))
	require.LessOrEqual(t, len(expandedKeys.keys), mostCachedKeys)
	require.LessOrEqual(t, len(preparedKeys.keys), mostCachedKeys)
}

// BenchmarkSizes checks batches of different keys by each equation, and one signature alone.
func BenchmarkSizes(b *testing.B) {
	all := signedByEach(2000)
	b.Run("1/alone", func(b *testing.B) {
		for b.Loop() {
			require.True(b, all[0].Key.Verify(all[0].Digest, all[0].Signature))
		}
	})
	for _, size := range []int{1, 2, 4, 8, 20, 27, 70, 120, 200, 400, 1200, 2000} {
		for _, name := range slices.Sorted(maps.Keys(equations())) {
			if holds := equations()[name]; size <= 120 || !strings.HasSuffix(name, "votes") {
				b.Run(fmt.Sprint(size, "/", name), func(b *testing.B) {
					for b.Loop() {
						require.True(b, holds(all[:size]))
					}
				})
			}
		}
	}
}

// BenchmarkVerify checks blocks of 2,000 signatures, from a million senders who are equally or
// unequally busy, against the library's own batch.
func BenchmarkVerify(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, sender := range map[string]func() uint64{
		"steep":   rand.NewZipf(random, 1.1, 1, 999_999).Uint64,
		"gentle":  rand.NewZipf(random, 1.01, 10, 999_999).Uint64,
		"uniform": func() uint64 { return random.Uint64N(1e6) },
	} {
		blocks := make([][]Signed, 40)
		for i := range blocks {
			for range 2000 {
				var seed [32]byte
				binary.BigEndian.PutUint64(seed[:], sender())
				key, digest := KeyFromSeed(seed), Hash{byte(random.Uint32()), byte(random.Uint32())}
				blocks[i] = append(blocks[i], Signed{key.Public(), digest, key.Sign(digest)})
			}
		}
		b.Run(name+"/harbor", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				require.Empty(b, VerifyAll(blocks[i%len(blocks)]))
			}
		})
		b.Run(name+"/library", func(b *testing.B) {
			verifier := ed25519.NewBatchVerifier()
			for i := 0; b.Loop(); i++ {
				verifier.Reset().ForceNoPublicKeyExpansion()
				for _, s := range blocks[i%len(blocks)] {
					verifier.AddWithOptions(s.Key[:], s.Digest[:], s.Signature[:], zip215)
				}
				require.True(b, verifier.VerifyBatchOnly(nil))
			}
		})
	}
}
