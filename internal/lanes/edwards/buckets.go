//go:build goexperiment.simd && amd64

package edwards

import "harbor/internal/lanes/field"

// This is Pippenger's method, for many terms: each point is added to the bucket that a digit of its factor names,
// and then each bucket is multiplied by its digit. Every lane has buckets of its own, so no two want the same one.

// A bucket is one point's twenty limbs, padded to whole vectors.
type bucket [3]ints

// addFromBuckets adds to r.total, in each lane, each term's point times the digit at shift.
func (r *summer) addFromBuckets(terms []term, shift, width int) {
	r.fill(terms, shift, width)
	r.weigh(1 << (width - 1))
	r.add(&r.total, &r.sum)
}

// fill empties the buckets, and adds each term's point to one in each lane. There must be a term.
func (r *summer) fill(terms []term, shift, width int) {
	half := 1 << (width - 1)
	r.digit.shift, r.digit.mask, r.digit.half = everyInt(shift), everyInt(2*half-1), everyInt(half)
	for row := range half + 1 {
		for lane := range 8 {
			b := &r.buckets[row][lane]
			b[0], b[1], b[2] = curve.neutralBucket[0], curve.neutralBucket[1], curve.neutralBucket[2]
		}
	}
	var buckets [8]*bucket
	r.aim(&terms[0])
	for i := range terms {
		for lane, row := range field.Words(&r.rows) {
			buckets[lane] = &r.buckets[row][lane]
		}
		r.gather(&buckets)
		r.beginAffine(&r.in, &r.addend)
		// The next term is made ready while the multiplier is busy.
		r.aim(&terms[min(i+1, len(terms)-1)])
		r.finish(&r.in, &r.in.z)
		r.scatter(&buckets)
	}
}

// aim finds a term's rows, and puts its point in every lane of r.addend, negated where the digit is negative.
func (r *summer) aim(t *term) {
	digit := t.digits.shares().ShiftRight(r.digit.shift.AsUint64x8()).AsInt64x8().And(r.digit.mask).Sub(r.digit.half)
	r.rows = digit.Abs().AsUint64x8()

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

// weigh sets r.sum to the sum of the buckets, each times its row.
func (r *summer) weigh(last int) {
	for row := last; row > 0; row-- {
		b := &r.buckets[row]
		r.gather(&[8]*bucket{&b[0], &b[1], &b[2], &b[3], &b[4], &b[5], &b[6], &b[7]})
		if row == last {
			r.run, r.sum = r.in, r.in
			continue
		}
		r.add(&r.run, &r.in)
		r.add(&r.sum, &r.run)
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
