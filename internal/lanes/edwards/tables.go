//go:build goexperiment.simd && amd64

package edwards

// This is Straus's method, for few terms: each point gets a table of its multiples, and a digit picks the
// one to add. It costs more for each term than buckets do, but has none to weigh.

// tableCut has the digits that tables serve, from −8 to 7.
var tableCut = cut{4, 4, 4, 4}

// A table has one point times −8 to −1 in the lanes of its first half, and times 0 to 7 in those of its
// second. So a digit's biased bits are the place of its multiple.
type table [2]cached

// tabulate fills the tables of up to eight points.
func (r *summer) tabulate(out []table, points *affine) {
	// multiples[8+n] has n times each of the points.
	multiples := &r.multiples
	r.in = curve.neutral
	r.cache(&multiples[8], &r.in)
	for n := 1; n <= 8; n++ {
		r.beginAffine(&r.in, points)
		r.finish(&r.in, &r.in.z)
		r.cache(&multiples[8+n], &r.in)
		multiples[8-n].negate(&multiples[8+n])
	}
	for half := range 2 {
		m := (*[8]cached)(multiples[8*half:])
		for limb := range cachedLimbs {
			t := &r.turned
			t[0], t[1], t[2], t[3], t[4], t[5], t[6], t[7] = transpose(m[0].limbs()[limb], m[1].limbs()[limb], m[2].limbs()[limb],
				m[3].limbs()[limb], m[4].limbs()[limb], m[5].limbs()[limb], m[6].limbs()[limb], m[7].limbs()[limb])
			for lane := range out {
				out[lane][half].limbs()[limb] = t[lane]
			}
		}
	}
}

// addFromTables adds to r.total, in each lane, each term's point times the digit at shift.
func (r *summer) addFromTables(terms []term, shift int) {
	r.digit.shift = everyInt(shift)
	for i := range terms {
		// A permutation reads only the low four bits of each place.
		places := terms[i].digits.shares().ShiftRight(r.digit.shift.AsUint64x8())
		negative, positive, picked := terms[i].table[0].limbs(), terms[i].table[1].limbs(), r.picked.limbs()
		for limb := range picked {
			picked[limb] = negative[limb].ConcatPermute(positive[limb], places)
		}
		r.addCached(&r.total, &r.picked)
	}
}
