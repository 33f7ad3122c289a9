// Code generated from ../../field/arithmetic.go. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package field

type (
	// A Tight has an element in each lane, whose limbs are integers within ±tightBound.
	Tight [5]Floats
	// A Loose has an element in each lane, whose limbs are within ±looseBound.
	Loose [5]Ints
)

const (
	tightBound = 1<<50 + 1<<16
	looseBound = 1 << 58
	// mostAddends is how many Loose limbs may be added before they are carried.
	mostAddends = 4

	limbBits = 51
	limbMask = 1<<limbBits - 1

	// Floats within 2^102 of highMagic are 2^51 apart, and those within 2^51 of lowMagic 1 apart.
	// In both ranges a float's bits, read as an integer, count those steps.
	highMagic = 3 << 102
	lowMagic  = 3 << 51
	// carryBias keeps a carry positive.
	carryBias = 1 << 10
)

// k is on the heap, since the linker does not align variables to cache lines.
var k *constants

type constants struct {
	high, both, centre, centre0    Floats
	nineteen, bias, mask, exponent Ints
	limbWidth                      Ints
	mulExcess, squareExcess        Loose
}

// SetUp must be called once before all else, and only where package lanes allows vector code.
func SetUp() {
	k = &constants{
		high: everyFloat(highMagic), both: everyFloat(highMagic + lowMagic),
		centre: everyFloat(1<<52 + 1<<50 + carryBias), centre0: everyFloat(1<<52 + 1<<50 + 19*carryBias),
		nineteen: EveryInt(19), bias: EveryInt(carryBias<<limbBits + 1<<50),
		limbWidth: EveryInt(limbBits), mask: EveryInt(limbMask), exponent: EveryInt((1023 + 52) << 52),
	}
	// What the magic numbers add to any product is what they add to 0·0.
	var zero Tight
	var mul, square Loose
	mul.Mul(&zero, &zero)
	square.Square(&zero)
	k.mulExcess, k.squareExcess = mul, square
}

// split returns a·b = high·2^51 + low, each with its magic's bits added. It needs |a·b| ≤ 2^102.
func split(a, b, hi, both Floats) (high, low Ints) {
	h := a.MulAdd(b, hi)
	return Bits(h), Bits(a.MulAdd(b, both.Sub(h)))
}

// split2 is split for a·b + c·d. It needs |a·b| + |c·d| ≤ 2^102 − 2^51.
func split2(a, b, c, d, hi, both Floats) (high, low Ints) {
	g := a.MulAdd(b, hi)
	h := c.MulAdd(d, g)
	return Bits(h), Bits(a.MulAdd(b, both.Sub(g)).Add(c.MulAdd(d, g.Sub(h))))
}

// fold gives a limb of a product from columns i and i+5, since 2^255 = 19.
func fold(low, high, excess Ints) Ints { return low.Sub(excess).Add(timesNineteen(high)) }

// Mul sets out to a·b. Column n, in cn, sums the low halves of a[i]·b[n−i] and the high halves of column n−1.
//
// The compiler has fifteen vector registers, loads all that it can at once, and spills the rest to a stack
// that is not aligned. But it moves no load above a store, so each paragraph ends with one, needed or not.
func (out *Loose) Mul(a, b *Tight) {
	hi, both, excess := k.high, k.both, &k.mulExcess
	c1, c0 := split(a[0], b[0], hi, both)
	c2, l := split2(a[0], b[1], a[1], b[0], hi, both)
	out[0], out[1] = c0, c1.Add(l)

	c3, l := split2(a[0], b[2], a[1], b[1], hi, both)
	h, m := split(a[2], b[0], hi, both)
	c3, out[2] = c3.Add(h), c2.Add(l).Add(m)

	c4, l := split2(a[0], b[3], a[1], b[2], hi, both)
	h, m = split2(a[2], b[1], a[3], b[0], hi, both)
	c4, out[3] = c4.Add(h), c3.Add(l).Add(m)

	c5, l := split2(a[0], b[4], a[1], b[3], hi, both)
	c4 = c4.Add(l)
	out[4] = c4

	h, l = split2(a[2], b[2], a[3], b[1], hi, both)
	g, m := split(a[4], b[0], hi, both)
	c5, out[4] = c5.Add(h).Add(g), c4.Add(l).Add(m)

	c6, l := split2(a[1], b[4], a[2], b[3], hi, both)
	h, m = split2(a[3], b[2], a[4], b[1], hi, both)
	c6, out[0] = c6.Add(h), fold(out[0], c5.Add(l).Add(m), excess[0])

	c7, l := split2(a[2], b[4], a[3], b[3], hi, both)
	h, m = split(a[4], b[2], hi, both)
	c7, out[1] = c7.Add(h), fold(out[1], c6.Add(l).Add(m), excess[1])

	c8, l := split2(a[3], b[4], a[4], b[3], hi, both)
	c9, m := split(a[4], b[4], hi, both)
	out[2], out[3], out[4] = fold(out[2], c7.Add(l), excess[2]), fold(out[3], c8.Add(m), excess[3]), fold(out[4], c9, excess[4])
}

// Square sets out to a². It is laid out as Mul is.
func (out *Loose) Square(a *Tight) {
	hi, both, excess := k.high, k.both, &k.squareExcess
	d0, d1 := a[0].Add(a[0]), a[1].Add(a[1])
	c1, c0 := split(a[0], a[0], hi, both)
	c2, l := split(d0, a[1], hi, both)
	c3, m := split2(d0, a[2], a[1], a[1], hi, both)
	out[0], out[1], out[2] = c0, c1.Add(l), c2.Add(m)

	c4, l := split(d0, a[3], hi, both)
	h, m := split(d1, a[2], hi, both)
	c4, out[3] = c4.Add(h), c3.Add(l).Add(m)

	c5, l := split2(d0, a[4], a[2], a[2], hi, both)
	h, m = split(d1, a[3], hi, both)
	c5, out[4] = c5.Add(h), c4.Add(l).Add(m)

	d2 := a[2].Add(a[2])
	c6, l := split(d1, a[4], hi, both)
	h, m = split(d2, a[3], hi, both)
	c6, out[0] = c6.Add(h), fold(out[0], c5.Add(l).Add(m), excess[0])

	c7, l := split2(d2, a[4], a[3], a[3], hi, both)
	out[1] = fold(out[1], c6.Add(l), excess[1])

	c8, l := split(a[3].Add(a[3]), a[4], hi, both)
	c9, m := split(a[4], a[4], hi, both)
	out[2], out[3], out[4] = fold(out[2], c7.Add(l), excess[2]), fold(out[3], c8.Add(m), excess[3]), fold(out[4], c9, excess[4])
}

// settle returns a's low 51 bits plus the carry from below, less the biases, as a float.
// The constants are arguments since the compiler fails on a fused And and Or with a load.
func settle(a, carry, mask, exponent Ints, centre Floats) Floats {
	return FromBits(a.And(mask).Or(exponent).Add(carry)).Sub(centre)
}

// carry sets out from limbs that are each the sum of at most mostAddends Loose ones.
func (out *Tight) carry(a0, a1, a2, a3, a4 Ints) {
	bias, m, e, centre := k.bias, k.mask, k.exponent, k.centre
	a0, a1, a2, a3, a4 = a0.Add(bias), a1.Add(bias), a2.Add(bias), a3.Add(bias), a4.Add(bias)
	out[0], out[1], out[2], out[3], out[4] = settle(a0, timesNineteen(carryOf(a4)), m, e, k.centre0),
		settle(a1, carryOf(a0), m, e, centre), settle(a2, carryOf(a1), m, e, centre),
		settle(a3, carryOf(a2), m, e, centre), settle(a4, carryOf(a3), m, e, centre)
}

// Set sets out to a.
func (out *Tight) Set(a *Loose) { out.carry(a[0], a[1], a[2], a[3], a[4]) }

// Sum sets out to a + b.
func (out *Tight) Sum(a, b *Loose) {
	out.carry(a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2]), a[3].Add(b[3]), a[4].Add(b[4]))
}

// Difference sets out to a − b.
func (out *Tight) Difference(a, b *Loose) {
	out.carry(a[0].Sub(b[0]), a[1].Sub(b[1]), a[2].Sub(b[2]), a[3].Sub(b[3]), a[4].Sub(b[4]))
}

// TwicePlus sets out to 2a + b.
func (out *Tight) TwicePlus(a, b *Loose) {
	out.carry(twice(a[0]).Add(b[0]), twice(a[1]).Add(b[1]), twice(a[2]).Add(b[2]), twice(a[3]).Add(b[3]), twice(a[4]).Add(b[4]))
}

// TwiceMinus sets out to 2a − b.
func (out *Tight) TwiceMinus(a, b *Loose) {
	out.carry(twice(a[0]).Sub(b[0]), twice(a[1]).Sub(b[1]), twice(a[2]).Sub(b[2]), twice(a[3]).Sub(b[3]), twice(a[4]).Sub(b[4]))
}

func twice(a Ints) Ints { return a.Add(a) }
