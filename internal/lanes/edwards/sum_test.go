//go:build goexperiment.simd && amd64

package edwards

import (
	cryptorand "crypto/rand"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	library "github.com/oasisprotocol/curve25519-voi/curve"
	residue "github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

// A signature's factors are random, so no test through Holds can aim at a digit or make two points
// meet in a bucket. These tests choose both, and take the expected sum from the library.

func multiple(p *library.EdwardsPoint, by *big.Int) *library.EdwardsPoint {
	var encoded [32]byte
	slices.Reverse(new(big.Int).Mod(by, bigOrder).FillBytes(encoded[:]))
	factor, _ := residue.NewFromBits(encoded[:])
	return library.NewEdwardsPoint().Mul(p, factor)
}

// kindredPoints are equal, opposite, or apart by a point of small order, or are of small order themselves.
func kindredPoints() (points []*library.EdwardsPoint) {
	p := multiple(library.ED25519_BASEPOINT_POINT, new(big.Int).SetUint64(rand.Uint64()))
	for _, small := range library.EIGHT_TORSION {
		points = append(points, small, library.NewEdwardsPoint().Add(small, p), library.NewEdwardsPoint().Sub(small, p))
	}
	return points
}

// edgyDigits are each the least, the greatest, zero or next to zero.
func (c cut) edgyDigits() (d digits) {
	for at := 0; at < 128; {
		for _, width := range c {
			half := uint64(1) << (width - 1)
			d[at/64] |= []uint64{0, half - 1, half, half + 1, 2*half - 1}[rand.IntN(5)] << (at % 64)
			at += width
		}
	}
	return d
}

// A chosenSum has its terms in a batch, and its value by the library.
type chosenSum struct {
	*batch
	method
	value *library.EdwardsPoint
}

func (b *batch) newChosenSum(m method, terms int) *chosenSum {
	b.encodings, b.low, b.high = nil, nil, nil
	b.points, b.tables = make([]affine, vectorsFor(terms)), make([]table, terms)
	return &chosenSum{b, m, library.NewEdwardsPoint().Identity()}
}

func (s *chosenSum) add(p *library.EdwardsPoint, d digits, high bool) {
	encoded, factor := encode(p), s.cut.read(d)
	t := s.newTerm(&encoded)
	if t.digits = d; high {
		s.high = append(s.high, t)
		factor.Lsh(factor, 128)
	} else {
		s.low = append(s.low, t)
	}
	s.value.Add(s.value, multiple(p, factor))
}

func TestSumsOfKindredPointsByEdgyDigitsAreTheLibrarys(t *testing.T) {
	b := begin(t)
	for round := range enough(300) {
		m, points, count := methods[round%len(methods)], kindredPoints(), 1+rand.IntN(40)
		s, same := b.newChosenSum(m, count+1), m.cut.edgyDigits()
		for range count {
			s.add(points[rand.IntN(len(points))], []digits{same, m.cut.edgyDigits()}[rand.IntN(2)], round%2 == 0 && rand.IntN(2) == 0)
		}
		// The last term takes the sum to a point of small order, or to one step beside that.
		rest := library.NewEdwardsPoint().Sub(library.EIGHT_TORSION[rand.IntN(8)], s.value)
		if round%4 < 2 {
			rest.Add(rest, points[1])
		}
		one, _ := m.cut.bias().split(scalar{1})
		s.add(rest, one, false)
		require.Equal(t, round%4 >= 2, s.value.IsSmallOrder())
		require.Equal(t, round%4 >= 2, b.vanishes(m), "round %d", round)
	}
}

// An error that a doubling or a lane's weight wiped out would pass wherever the whole sum is checked only for zero.
func TestEveryBitOfAFactorCounts(t *testing.T) {
	b := begin(t)
	for _, m := range methods {
		for bit := 0; bit < 256; bit += 256 / enough(256) {
			s, zero := b.newChosenSum(m, 2), digits{uint64(m.cut.bias()), uint64(m.cut.bias())}
			s.add(library.ED25519_BASEPOINT_POINT, zero, false)
			zero[bit%128/64] ^= 1 << (bit % 64)
			s.add(library.ED25519_BASEPOINT_POINT, zero, bit >= 128)
			require.False(t, b.vanishes(m), "bit %d of %v", bit, m.cut)
		}
	}
}

func TestOnlyTheNeutralPointIsNeutral(t *testing.T) {
	r := &begin(t).room.summer
	for x := range 2 {
		for y := range 3 {
			for z := range 3 {
				var p spread
				for lane, coordinate := range []int{x, y, z} {
					p.SetLane(lane, &[32]byte{byte(coordinate)})
				}
				require.Equal(t, x == 0 && y == z && z != 0, r.isNeutral(&p), "(%d:%d:%d)", x, y, z)
			}
		}
	}
}

// Factors from a short seed, or with bits in common, would look random and still let errors be made to cancel.
func TestFactorsAreDrawnAfreshFromAWholeSeed(t *testing.T) {
	b, all := begin(t), signedBy(1, 20)
	cryptotest.SetGlobalRandom(t, 1)
	var seeds [3][32]byte
	for i := range seeds {
		cryptorand.Read(seeds[i][:])
	}
	cryptotest.SetGlobalRandom(t, 1)
	for _, seed := range seeds {
		require.True(t, b.judge(methods[0], all...))
		stream := rand.NewChaCha8(seed)
		for _, r := range b.low[:len(all)] {
			require.Equal(t, digits{stream.Uint64(), stream.Uint64()}, r.digits)
		}
	}
}

// Keys are grouped by their bytes, so a key must never take the term of one that is nearly the same.
func TestASignatureIsNotCheckedUnderAKindredKey(t *testing.T) {
	b := begin(t)
	for bit := range 256 {
		// The forgery is what the first key's owner could sign in the name of the second.
		good := sign([32]byte{8}, anyBytes(), anyBytes())
		forged := good
		forged.Key[bit/8] ^= 1 << (bit % 8)
		b.all = []Signed{good, forged}
		b.hash()
		b.challenges[1] = b.challenges[0]
		require.False(t, b.holds(methods[0]), bit)
	}
}

// What an earlier batch left in the room, even one that was refused halfway, must change no verdict.
func TestAVerdictDoesNotDependOnTheBatchBefore(t *testing.T) {
	b, all := begin(t), signedBy(30, 60)
	for range enough(300) {
		some := slices.Clone(all[rand.IntN(30):][:1+rand.IntN(30)])
		s := &some[rand.IntN(len(some))]
		switch rand.IntN(5) {
		case 0:
			s.Signature[63] |= 0x20
		case 1:
			s.Key = [32]byte{2}
		case 2:
			s.Digest[0]++
		}
		require.Equal(t, s.isGood(), b.judge(methods[rand.IntN(len(methods))], some...))
	}
}

func TestSIsRefusedFromTheOrderUp(t *testing.T) {
	b := begin(t)
	for _, off := range []int64{-2, -1, 0, 1} {
		// Under the neutral key, R = S·B holds for any message.
		n := new(big.Int).Add(bigOrder, big.NewInt(off))
		s, r := Signed{Key: [32]byte{1}}, encode(multiple(library.ED25519_BASEPOINT_POINT, n))
		copy(s.Signature[:], r[:])
		slices.Reverse(n.FillBytes(s.Signature[32:]))
		require.Equal(t, off < 0, s.isGood())
		require.Equal(t, off < 0, b.judge(methods[0], s))
	}
}
