// Code generated from ../../edwards/scalar_test.go. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package edwards

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var bigOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)

func number(words []uint64) *big.Int {
	n := new(big.Int)
	for _, word := range slices.Backward(words) {
		n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(word))
	}
	return n
}

func (z *blinder) number() *big.Int {
	if z.negative {
		return new(big.Int).Neg(number(z.size[:]))
	}
	return number(z.size[:])
}

// edgyWord mostly returns a word that makes a carry run far.
func edgyWord() uint64 { return []uint64{0, 1, 1<<64 - 1, 1<<64 - 1, rand.Uint64()}[rand.IntN(5)] }

func edgyScalar() scalar { return scalar{edgyWord(), edgyWord(), edgyWord(), edgyWord() >> 2} }

func requireReducesTo(t *testing.T, want *big.Int, w *wide) {
	reduced := w.reduce()
	got := number(reduced[:])
	if got.BitLen() > 254 || got.Sub(got, want).Mod(got, bigOrder).Sign() != 0 {
		t.Fatalf("%x became %x", *w, reduced)
	}
}

func TestScalarsAgreeWithBigIntegers(t *testing.T) {
	require.Equal(t, bigOrder, number(order[:]))
	for range 20_000 {
		var hash, sum wide
		for i := range hash {
			hash[i] = edgyWord()
		}
		requireReducesTo(t, number(hash[:]), &hash)

		// A sum that started from zero would hardly ever carry out of its sixth word.
		copy(sum[:6], hash[:])
		want := number(sum[:])
		for range 8 {
			a, z := edgyScalar(), blinder{[2]uint64{edgyWord(), edgyWord()}, rand.IntN(2) == 0}
			sum.add(&z, a)
			want.Add(want, new(big.Int).Mul(number(a[:]), z.number()))
		}
		requireReducesTo(t, want, &sum)
	}
}

// read sums signed digits one by one.
func (c cut) read(d digits) *big.Int {
	sum := new(big.Int)
	for at := 0; at < 128; {
		for _, width := range c {
			digit := big.NewInt(int64(d[at/64]>>(at%64)&(1<<width-1)) - 1<<(width-1))
			sum.Add(sum, digit.Lsh(digit, uint(at)))
			at += width
		}
	}
	return sum
}

func TestDigitsStandForTheirNumberUnderEveryCut(t *testing.T) {
	for _, m := range methods {
		c := m.cut
		require.LessOrEqual(t, slices.Max(c), widestDigit)
		for range 2000 {
			s := edgyScalar()
			low, high := c.bias().split(s)
			sum := c.read(high)
			require.Zero(t, sum.Lsh(sum, 128).Add(sum, c.read(low)).Cmp(number(s[:])), "%v of %x", c, s)

			// Near the bias, the factor is near zero.
			near := uint64(c.bias()) * rand.Uint64N(2)
			random := digits{edgyWord() + near, edgyWord() + near}
			z := c.bias().value(random)
			require.Zero(t, z.number().Cmp(c.read(random)), "%v of %x", c, random)
		}
	}
}
