// Code generated from ../../edwards/tables.go. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package edwards

import "slices"

// This is Straus's method, for few terms: each point gets a table of its multiples, and a digit picks the
// one to add. It costs more for each term than buckets do, but has none to weigh.

// tableCut has the digits that tables serve, from −8 to 7.
var tableCut = cut(slices.Repeat([]int{4}, laneBits/4))

// tabulate fills the tables of up to a vector of points.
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
	r.deal(out)
}

// addFromTables adds to r.total, in each lane, each term's point times the digit at shift.
func (r *summer) addFromTables(terms []term, shift int) {
	r.digit.shift = everyInt(shift)
	for i := range terms {
		r.pick(terms[i].table, terms[i].digits.shares(r.digit.shift))
		r.addCached(&r.total, &r.picked)
	}
}
