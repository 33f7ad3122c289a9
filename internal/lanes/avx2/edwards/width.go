//go:build goexperiment.simd && amd64

package edwards

import (
	"simd/archsimd"
	"unsafe"

	"harbor/internal/lanes/avx2/field"
)

// This file is all that the package knows of AVX2: mostly, how to move points between lanes.

var methods = []method{
	{cut: tableCut, tables: true, mostTerms: 36},
	{cut: cut{5, 5, 5, 5, 6, 6}, mostTerms: 200},
	{cut: cut{6, 6, 6, 7, 7}, mostTerms: 750},
	{cut: cut{8, 8, 8, 8}},
}

type widthConstants struct{ placeMask ints }

func (c *widthConstants) setUp() { c.placeMask = everyInt(len(table{}) - 1) }

// shares gives each lane its bits from shift up. It loads through a pointer, since Go 1.27 renames archsimd's loads.
func (d *digits) shares(shift ints) ints {
	return (*archsimd.Uint32x4)(unsafe.Pointer(d)).ExtendToUint64().ShiftRight(shift.AsUint64x4()).AsInt64x4()
}

// A table has one point times −8 to 7. So a digit's biased bits are the place of its multiple.
type table [16]bucket

// deal gives each table its lane of r.multiples.
func (r *summer) deal(out []table) {
	var spare bucket
	to := [4]*bucket{&spare, &spare, &spare, &spare}
	for place := range len(table{}) {
		for lane := range out {
			to[lane] = &out[lane][place]
		}
		scatter(&to, r.multiples[place].limbs())
	}
}

// pick sets each lane of r.picked to the multiple that the low four bits of its place name.
func (r *summer) pick(t *table, places ints) {
	r.rows = places.And(curve.placeMask)
	at := field.Words(&r.rows)
	gather(r.picked.limbs(), &t[at[0]], &t[at[1]], &t[at[2]], &t[at[3]])
}

// aim finds a term's rows, and puts its point in every lane of r.addend, negated where the digit is negative.
func (r *summer) aim(t *term) {
	digit := r.digitsOf(t)
	negative := ints{}.Greater(digit).ToInt64x4()
	r.rows = digit.Xor(negative).Sub(negative)

	// Negating a point swaps y+x with y−x.
	lane, flip := curve.lane[t.lane], negative.And(curve.signBit)
	p, q := t.points, &r.addend
	for limb := range 5 {
		plus, minus := field.Bits(field.Pick(p.plus[limb], lane)), field.Bits(field.Pick(p.minus[limb], lane))
		swap := plus.Xor(minus).And(negative)
		q.plus[limb], q.minus[limb] = field.FromBits(plus.Xor(swap)), field.FromBits(minus.Xor(swap))
		q.cross[limb] = field.FromBits(field.Bits(field.Pick(p.cross[limb], lane)).Xor(flip))
	}
}

func (p *point) limbs() *[cachedLimbs]ints { return (*[cachedLimbs]ints)(unsafe.Pointer(p)) }

func (r *summer) gather(b *[4]*bucket)  { gather(r.in.limbs(), b[0], b[1], b[2], b[3]) }
func (r *summer) scatter(b *[4]*bucket) { scatter(b, r.in.limbs()) }

// gather puts each lane's bucket into limbs.
func gather(limbs *[cachedLimbs]ints, a, b, c, d *bucket) {
	for i := range a {
		limbs[4*i], limbs[4*i+1], limbs[4*i+2], limbs[4*i+3] = transpose(a[i], b[i], c[i], d[i])
	}
}

// scatter undoes gather.
func scatter(to *[4]*bucket, limbs *[cachedLimbs]ints) {
	a, b, c, d := to[0], to[1], to[2], to[3]
	for i := range a {
		a[i], b[i], c[i], d[i] = transpose(limbs[4*i], limbs[4*i+1], limbs[4*i+2], limbs[4*i+3])
	}
}

// transpose turns four vectors of four words.
func transpose(a, b, c, d ints) (_, _, _, _ ints) {
	a, b = a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b)
	c, d = c.InterleaveLoGrouped(d), c.InterleaveHiGrouped(d)
	return a.SetHi(c.GetLo()), b.SetHi(d.GetLo()), c.SetLo(a.GetHi()), d.SetLo(b.GetHi())
}
