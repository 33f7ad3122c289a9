// Code generated from ../../edwards/buckets.go. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package edwards

import "harbor/internal/lanes/avx2/field"

// This is Pippenger's method, for many terms: each point is added to the bucket that a digit of its factor names,
// and then each bucket is multiplied by its digit. Every lane has buckets of its own, so no two want the same one.

// A bucket is one point's twenty limbs, padded to whole vectors.
type bucket [(cachedLimbs + laneCount - 1) / laneCount]ints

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
		for lane := range laneCount {
			for i := range curve.neutralBucket { //nolint:staticcheck // Go would copy the whole array with SSE instructions.
				r.buckets[row][lane][i] = curve.neutralBucket[i]
			}
		}
	}
	var buckets [laneCount]*bucket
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

// digitsOf returns each lane's signed digit of a term.
func (r *summer) digitsOf(t *term) ints {
	return t.digits.shares(r.digit.shift).And(r.digit.mask).Sub(r.digit.half)
}

// weigh sets r.sum to the sum of the buckets, each times its row.
func (r *summer) weigh(last int) {
	var buckets [laneCount]*bucket
	for row := last; row > 0; row-- {
		for lane := range buckets {
			buckets[lane] = &r.buckets[row][lane]
		}
		r.gather(&buckets)
		if row == last {
			r.run, r.sum = r.in, r.in
			continue
		}
		r.add(&r.run, &r.in)
		r.add(&r.sum, &r.run)
	}
}
