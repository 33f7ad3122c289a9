//go:build goexperiment.simd && amd64

package edwards

import (
	"simd/archsimd"
	"unsafe"

	"harbor/internal/lanes/field"
)

// This file and sha512.go are all that the package knows of AVX-512: mostly, how to move points between lanes.

var methods = []method{{cut: tableCut, tables: true, mostTerms: 70}, {cut: cut{5, 5, 6}, mostTerms: 600}, {cut: cut{8, 8}}}

type widthConstants struct {
	eight               ints
	evenPairs, oddPairs uints
}

func (c *widthConstants) setUp() {
	c.eight = everyInt(8)
	*field.Words(&c.evenPairs) = [8]uint64{0, 1, 4, 5, 8, 9, 12, 13}
	*field.Words(&c.oddPairs) = [8]uint64{2, 3, 6, 7, 10, 11, 14, 15}
}

// shares gives each lane its bits from shift up. It loads through a pointer, since Go 1.27 renames archsimd's loads.
func (d *digits) shares(shift ints) ints {
	return (*archsimd.Uint16x8)(unsafe.Pointer(d)).ExtendToUint64().ShiftRight(shift.AsUint64x8()).AsInt64x8()
}

// A table has one point times −8 to −1 in the lanes of its first half, and times 0 to 7 in those of its
// second. So a digit's biased bits are the place of its multiple.
type table [2]cached

// deal gives each table its lane of r.multiples.
func (r *summer) deal(out []table) {
	for half := range 2 {
		m := (*[8]cached)(r.multiples[8*half:])
		for limb := range cachedLimbs {
			var t [8]ints
			t[0], t[1], t[2], t[3], t[4], t[5], t[6], t[7] = transpose(m[0].limbs()[limb], m[1].limbs()[limb], m[2].limbs()[limb],
				m[3].limbs()[limb], m[4].limbs()[limb], m[5].limbs()[limb], m[6].limbs()[limb], m[7].limbs()[limb])
			for lane := range out {
				out[lane][half].limbs()[limb] = t[lane]
			}
		}
	}
}

// pick sets each lane of r.picked to the multiple that the low four bits of its place name.
func (r *summer) pick(t *table, places ints) {
	negative, positive, picked := t[0].limbs(), t[1].limbs(), r.picked.limbs()
	for limb := range picked {
		picked[limb] = negative[limb].ConcatPermute(positive[limb], places.AsUint64x8())
	}
}

// aim finds a term's rows, and puts its point in every lane of r.addend, negated where the digit is negative.
func (r *summer) aim(t *term) {
	digit := r.digitsOf(t)
	r.rows = digit.Abs()

	// Negating a point swaps y+x with y−x, which are picked as lanes 0 to 7 and 8 to 15 of a pair.
	negative := digit.ShiftAllRight(63)
	pick, flip := negative.And(curve.eight).AsUint64x8().Add(curve.lane[t.lane]), negative.And(curve.signBit)
	p, q := t.points, &r.addend
	for limb := range 5 {
		plus, minus := p.plus[limb], p.minus[limb]
		q.plus[limb], q.minus[limb] = plus.ConcatPermute(minus, pick), minus.ConcatPermute(plus, pick)
		q.cross[limb] = p.cross[limb].Permute(pick).AsInt64x8().Xor(flip).AsFloat64x8()
	}
}

// gather puts each lane's bucket into r.in.
func (r *summer) gather(b *[8]*bucket) {
	x, y, z, t := &r.in.x, &r.in.y, &r.in.z, &r.in.t
	x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2] = transpose(b[0][0], b[1][0], b[2][0], b[3][0], b[4][0], b[5][0], b[6][0], b[7][0])
	y[3], y[4], z[0], z[1], z[2], z[3], z[4], t[0] = transpose(b[0][1], b[1][1], b[2][1], b[3][1], b[4][1], b[5][1], b[6][1], b[7][1])
	t[1], t[2], t[3], t[4], _, _, _, _ = transpose(b[0][2], b[1][2], b[2][2], b[3][2], b[4][2], b[5][2], b[6][2], b[7][2])
}

// scatter undoes gather.
func (r *summer) scatter(b *[8]*bucket) {
	x, y, z, t := &r.in.x, &r.in.y, &r.in.z, &r.in.t
	b[0][0], b[1][0], b[2][0], b[3][0], b[4][0], b[5][0], b[6][0], b[7][0] = transpose(x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2])
	b[0][1], b[1][1], b[2][1], b[3][1], b[4][1], b[5][1], b[6][1], b[7][1] = transpose(y[3], y[4], z[0], z[1], z[2], z[3], z[4], t[0])
	b[0][2], b[1][2], b[2][2], b[3][2], b[4][2], b[5][2], b[6][2], b[7][2] = transpose(t[1], t[2], t[3], t[4], t[4], t[4], t[4], t[4])
}

func pairs(a, b ints) (ints, ints) { return a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b) }
func quads(a, b ints) (ints, ints) {
	return a.ConcatPermute(b, curve.evenPairs), a.ConcatPermute(b, curve.oddPairs)
}

// transpose turns eight vectors of eight words.
func transpose(a0, a1, a2, a3, a4, a5, a6, a7 ints) (_, _, _, _, _, _, _, _ ints) {
	a0, a1 = pairs(a0, a1)
	a2, a3 = pairs(a2, a3)
	a4, a5 = pairs(a4, a5)
	a6, a7 = pairs(a6, a7)
	a0, a2 = quads(a0, a2)
	a1, a3 = quads(a1, a3)
	a4, a6 = quads(a4, a6)
	a5, a7 = quads(a5, a7)
	a0, a4 = quads(a0, a4)
	a1, a5 = quads(a1, a5)
	a2, a6 = quads(a2, a6)
	a3, a7 = quads(a3, a7)
	return a0, a1, a2, a3, a4, a5, a6, a7
}
