//go:build goexperiment.simd && amd64

package edwards

import "slices"

// A sum of multiples gives each lane a share of the bits of every factor, so one addition serves one point and
// several of its digits, however few the points are. The lanes' totals are folded into one at the end.

// A term is a point with a factor.
type term struct {
	digits digits
	// Buckets take the point from one lane of points, and tables from table.
	points *affine
	lane   int
	table  *table
}

// A method is a way to sum.
type method struct {
	cut    cut
	tables bool
	// mostTerms is the size of sum up to which it is the quickest, as BenchmarkMethods measures it.
	mostTerms int
}

// widestDigit is the largest width in methods.
const widestDigit = 8

// methodFor takes the number of terms in one sum.
func methodFor(terms int) method {
	for _, m := range methods {
		if terms <= m.mostTerms {
			return m
		}
	}
	return methods[len(methods)-1]
}

// A summer is the room for a sum of terms.
type summer struct {
	adder
	in, total point
	folded    spread
	digit     struct{ shift, mask, half ints }

	// buckets has a row for each size of digit. Nothing reads the row of zero.
	buckets  [1<<(widestDigit-1) + 1][laneCount]bucket
	run, sum point
	// rows names the bucket in each lane to which addend goes.
	addend affine
	rows   ints

	multiples [17]cached
	picked    cached
}

// vanishes reports whether 8·(Σ low + 2^128·Σ high) is neutral.
func (r *summer) vanishes(low, high []term, m method) bool {
	r.folded = curve.neutralSpread
	if len(high) > 0 {
		r.sumLanes(high, m)
		r.foldIn(&r.folded, true, &r.total)
	}
	r.sumLanes(low, m)
	r.foldIn(&r.folded, len(high) == 0, &r.total)
	r.double(&r.folded, 3)
	return r.isNeutral(&r.folded)
}

// sumLanes sets each lane of r.total to the sum of the terms' points, times that lane's share of their factors.
func (r *summer) sumLanes(terms []term, m method) {
	r.total = curve.neutral
	shift := laneBits
	for _, width := range slices.Backward(m.cut) {
		if shift < laneBits {
			for range width {
				r.add(&r.total, &r.total)
			}
		}
		if shift -= width; m.tables {
			r.addFromTables(terms, shift)
		} else {
			r.addFromBuckets(terms, shift, width)
		}
	}
}
