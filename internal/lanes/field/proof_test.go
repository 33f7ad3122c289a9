//go:build limbproof

package field

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func anyTight() (a Tight) {
	for i := range a {
		a[i] = Floats{value: unknown(whole(-tightBound), whole(tightBound))}
	}
	return a
}

// anyLoose returns any sum of so many Loose values.
func anyLoose(addends int64) (a Loose) {
	for i := range a {
		a[i] = Ints{unknown(whole(-addends*looseBound), whole(addends*looseBound))}
	}
	return a
}

// element returns the number that limbs stand for, once it has shown them to be within their bound.
func element(bound int64, limb func(int) polynomial) (sum polynomial) {
	for i := range 5 {
		mustLie(fmt.Sprint("limb ", i), limb(i), whole(-bound), whole(bound))
		sum = sum.plus(limb(i).scaled(power(limbBits * i)))
	}
	return sum
}

func (out *Tight) number() polynomial {
	return element(tightBound, func(i int) polynomial { return out[i].value })
}

func (out *Loose) number() polynomial { return out.within(looseBound) }

func (out *Loose) within(bound int64) polynomial {
	return element(bound, func(i int) polynomial { return out[i].signed() })
}

// congruent requires that p divide every coefficient of got − want. Their denominators are powers of two,
// and both sides are whole numbers, so p then divides the difference.
func congruent(t *testing.T, want, got polynomial) {
	for term, coefficient := range got.minus(want) {
		require.Zero(t, new(big.Int).Mod(coefficient.Num(), prime).Sign(), "the result is off by %v times %v", coefficient, term)
	}
}

func TestProductsAreExactAndInBoundsForAllInputs(t *testing.T) {
	SetUp()
	a, b := anyTight(), anyTight()
	var loose Loose
	loose.Mul(&a, &b)
	congruent(t, a.number().times(b.number()), loose.number())
	loose.Square(&a)
	congruent(t, a.number().times(a.number()), loose.number())
}

func TestSumsAreExactAndInBoundsForAllInputs(t *testing.T) {
	SetUp()
	a, b := anyLoose(1), anyLoose(1)
	var out Tight
	for _, operation := range []struct {
		run    func(a, b *Loose)
		ta, tb int64
	}{{out.Sum, 1, 1}, {out.Difference, 1, -1}, {out.TwicePlus, 2, 1}, {out.TwiceMinus, 2, -1}} {
		operation.run(&a, &b)
		congruent(t, a.number().scaled(whole(operation.ta)).plus(b.number().scaled(whole(operation.tb))), out.number())
	}
	// This covers Mix, which carries whatever NewMixture allows.
	most := anyLoose(mostAddends)
	out.Set(&most)
	congruent(t, most.within(mostAddends*looseBound), out.number())
}

// Judge and SetLane rest on these.
func TestATightLiesBetweenMinusPAndPAndBytesFitALoose(t *testing.T) {
	a, most := anyTight(), new(big.Rat).Sub(new(big.Rat).SetInt(prime), whole(1))
	mustLie("a Tight", a.number(), new(big.Rat).Neg(most), most)
	require.LessOrEqual(t, int64(limbMask), int64(looseBound))
}

func TestTheModelRefusesWhatAProcessorWouldGetWrong(t *testing.T) {
	SetUp()
	a, huge := anyTight()[0], anyLoose(16)
	four := a.Add(a).Add(a.Add(a))
	require.Panics(t, func() { split(four, four, k.high, k.both) }, "a product beyond the magic number's range")
	require.Panics(t, func() { Bits(a.Add(k.high).Sub(a.Add(k.both))) }, "the bits of a float of unknown exponent")
	require.Panics(t, func() { carryOf(timesNineteen(huge[0])) }, "an integer that overflowed")
	require.Panics(t, func() { carryOf(huge[0]) }, "a negative carry")
	require.Panics(t, func() { new(Tight).Set(&huge); huge.number() }, "a limb out of bounds")
}
