//go:build limbproof

package field

import (
	"fmt"
	"maps"
	"math/big"
)

// This file stands in for simd/archsimd. A lane holds no number, but a polynomial in unknowns whose ranges
// are known: the inputs, the error of each rounding, and the low bits of each limb that is carried.
// An operation panics unless it can show that the processor's result is that polynomial, whatever the unknowns are.

type (
	// A monomial is a product of two unknowns, by their places in ranges.
	monomial   [2]int
	polynomial map[monomial]*big.Rat
)

// ranges starts with the number one, so that constants and linear terms are monomials too.
var ranges = [][2]*big.Rat{{whole(1), whole(1)}}

func whole(n int64) *big.Rat { return big.NewRat(n, 1) }

func power(exponent int) *big.Rat {
	if exponent < 0 {
		return new(big.Rat).Inv(power(-exponent))
	}
	return new(big.Rat).SetInt(new(big.Int).Lsh(big.NewInt(1), uint(exponent)))
}

func floor(x *big.Rat) *big.Int { return new(big.Int).Div(x.Num(), x.Denom()) }

func constant(n *big.Rat) polynomial { return polynomial{}.plus(polynomial{{}: n}) }

func unknown(least, most *big.Rat) polynomial {
	ranges = append(ranges, [2]*big.Rat{least, most})
	return polynomial{{0, len(ranges) - 1}: whole(1)}
}

func (p polynomial) plus(q polynomial) polynomial {
	sum := polynomial{}
	maps.Copy(sum, p)
	for term, coefficient := range q {
		if sum[term] != nil {
			coefficient = new(big.Rat).Add(coefficient, sum[term])
		}
		if sum[term] = coefficient; coefficient.Sign() == 0 {
			delete(sum, term)
		}
	}
	return sum
}

func (p polynomial) minus(q polynomial) polynomial { return p.plus(q.scaled(whole(-1))) }
func (p polynomial) scaled(by *big.Rat) polynomial { return p.times(constant(by)) }

func (p polynomial) times(q polynomial) (product polynomial) {
	for s, a := range p {
		for t, b := range q {
			term := monomial{min(s[1], t[1]), max(s[1], t[1])}
			switch {
			case s == monomial{}:
				term = t
			case t == monomial{}:
				term = s
			case s[0] != 0 || t[0] != 0:
				panic("a product of more than two unknowns")
			}
			product = product.plus(polynomial{term: new(big.Rat).Mul(a, b)})
		}
	}
	return product
}

func (p polynomial) bounds() (least, most *big.Rat) {
	least, most = whole(0), whole(0)
	for term, coefficient := range p {
		var low, high *big.Rat
		for corner := range 4 {
			x := new(big.Rat).Mul(ranges[term[0]][corner/2], ranges[term[1]][corner%2])
			if x.Mul(x, coefficient); low == nil || x.Cmp(low) < 0 {
				low = x
			}
			if high == nil || x.Cmp(high) > 0 {
				high = x
			}
		}
		least.Add(least, low)
		most.Add(most, high)
	}
	return least, most
}

func (p polynomial) lies(from, to *big.Rat) bool {
	least, most := p.bounds()
	return least.Cmp(from) >= 0 && most.Cmp(to) <= 0
}

func mustLie(what string, p polynomial, from, to *big.Rat) {
	if least, most := p.bounds(); !p.lies(from, to) {
		panic(fmt.Sprintf("%s may be from %s to %s, which is not within %s and %s",
			what, least.FloatString(0), most.FloatString(0), from.FloatString(0), to.FloatString(0)))
	}
}

// octave returns the e for which p is always from 2^e to 2^(e+1), where floats are 2^(e−52) apart.
func (p polynomial) octave() int {
	least, _ := p.bounds()
	e := floor(least).BitLen() - 1
	mustLie("a float", p, power(e), power(e+1))
	return e
}

// Floats is a float whose value is a whole multiple of 2^zeros.
type Floats struct {
	value polynomial
	zeros int
}

func everyFloat(value float64) Floats {
	exact := new(big.Rat).SetFloat64(value)
	return Floats{constant(exact), int(exact.Num().TrailingZeroBits())}
}

// rounded returns the float nearest to a multiple of 2^zeros.
func rounded(exact polynomial, zeros int) Floats {
	if least, most := exact.bounds(); least.Cmp(most) == 0 && least.Sign() != 0 {
		zeros = int(least.Num().TrailingZeroBits())
	}
	if exact.lies(new(big.Rat).Neg(power(53+zeros)), power(53+zeros)) {
		return Floats{exact, zeros}
	}
	step := exact.octave() - 52
	return Floats{exact.plus(unknown(new(big.Rat).Neg(power(step-1)), power(step-1))), step}
}

func (x Floats) Add(y Floats) Floats { return rounded(x.value.plus(y.value), min(x.zeros, y.zeros)) }
func (x Floats) Sub(y Floats) Floats { return rounded(x.value.minus(y.value), min(x.zeros, y.zeros)) }

func (x Floats) MulAdd(y, z Floats) Floats {
	return rounded(x.value.times(y.value).plus(z.value), min(x.zeros+y.zeros, z.zeros))
}

// Bits counts the steps from 2^e, and adds the exponent's bits less the leading one that is not stored.
func Bits(x Floats) Ints {
	e := x.value.octave()
	return Ints{x.value.scaled(power(52 - e)).plus(constant(whole(int64(1023+e-1) << 52)))}
}

// Ints is an integer that equals value modulo 2^64.
type Ints struct{ value polynomial }

func EveryInt(value int64) Ints { return Ints{constant(whole(value))} }

func (x Ints) Add(y Ints) Ints { return Ints{x.value.plus(y.value)} }
func (x Ints) Sub(y Ints) Ints { return Ints{x.value.minus(y.value)} }

func timesNineteen(x Ints) Ints { return Ints{x.value.scaled(whole(19))} }

// signed returns the integer as the processor reads it. It must have wrapped equally often for all inputs.
func (x Ints) signed() polynomial {
	least, _ := x.value.bounds()
	wraps := new(big.Rat).SetInt(floor(least.Add(least, power(63)).Mul(least, power(-64))))
	value := x.value.minus(constant(wraps.Mul(wraps, power(64))))
	mustLie("an integer", value, whole(-1<<63), whole(1<<63-1))
	return value
}

// remainders gives a mask and a shift of one integer the same unknown. fmt prints a map in the order of its keys.
var remainders = map[string]polynomial{}

func (x Ints) remainder(bits int) polynomial {
	name := fmt.Sprint(bits, x.signed())
	if remainders[name] == nil {
		remainders[name] = unknown(whole(0), whole(1<<bits-1))
	}
	return remainders[name]
}

// carryOf takes no negative number, since AVX2 shifts without a sign.
func carryOf(x Ints) Ints {
	mustLie("a limb that is carried", x.signed(), whole(0), whole(1<<63-1))
	return Ints{x.signed().minus(x.remainder(limbBits)).scaled(power(-limbBits))}
}

func (x Ints) And(mask Ints) Ints {
	least, _ := mask.value.bounds()
	bits := floor(least).BitLen()
	mustLie("a mask", mask.value, whole(1<<bits-1), whole(1<<bits-1))
	return Ints{x.remainder(bits)}
}

// Or is a sum, where x lies below the lowest bit of a constant.
func (x Ints) Or(y Ints) Ints {
	bits, _ := y.value.bounds()
	mustLie("a constant", y.value, bits, bits)
	mustLie("the bits below a constant", x.signed(), whole(0), whole(1<<floor(bits).TrailingZeroBits()-1))
	return x.Add(y)
}

// FromBits takes only the floats from 2^52 to 2^53, which are 1 apart.
func FromBits(x Ints) Floats {
	const exponent = (1023 + 52) << 52
	// A bound that is a fraction above exponent − 1 will do, since x is whole.
	mustLie("the bits of a float", x.signed(), new(big.Rat).Add(whole(exponent-1), power(-64)), whole(exponent+1<<52))
	return Floats{value: x.signed().plus(constant(whole(1<<52 - exponent)))}
}
