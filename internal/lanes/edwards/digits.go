//go:build goexperiment.simd && amd64

package edwards

import (
	"math/bits"
	"slices"
)

// laneBits is how much of a 128-bit factor falls to each lane.
const laneBits = 16

// A cut splits each lane's sixteen bits into digits of these widths, from the lowest. A digit of
// width w is signed, from −2^(w−1) to 2^(w−1) − 1, which halves the buckets.
type cut []int

// widestDigit is the largest width in cuts.
const widestDigit = 8

// cuts go from the best for the fewest terms to the best for the most.
var cuts = []cut{{2, 2, 2, 2, 2, 2, 2, 2}, {2, 2, 3, 3, 3, 3}, {3, 3, 3, 3, 4}, {4, 4, 4, 4}, {5, 5, 6}, {8, 8}}

// bestCut returns the cut that takes the fewest multiplications for the terms of one sum. A term takes
// seven for each digit, and a bucket eighteen.
func bestCut(terms int) cut {
	cost := func(c cut) (multiplications int) {
		for _, width := range c {
			multiplications += 7*terms + 18<<(width-1)
		}
		return multiplications
	}
	return slices.MinFunc(cuts, func(a, b cut) int { return cost(a) - cost(b) })
}

// digits are a factor of 128 bits with a bias added, which is half of each digit's range. So each
// signed digit is its bits less that half, and no digit borrows from the next.
type digits [2]uint64

// A bias is one word of the bias of a cut. All its words are the same.
type bias uint64

func (c cut) bias() bias {
	var lane, end int
	for _, width := range c {
		end += width
		lane |= 1 << (end - 1)
	}
	return bias(lane) * 0x0001_0001_0001_0001
}

// split returns the digits of a scalar below 2^254. No bias reaches 3·2^254, so nothing is carried out.
func (b bias) split(s scalar) (low, high digits) {
	s = s.plus(&scalar{uint64(b), uint64(b), uint64(b), uint64(b)})
	return digits(s[:2]), digits(s[2:])
}

// value returns the number that digits stand for. All 2^128 of them stand for different ones.
func (b bias) value(d digits) blinder {
	low, borrow := bits.Sub64(d[0], uint64(b), 0)
	high, borrow := bits.Sub64(d[1], uint64(b), borrow)
	low, carry := bits.Add64(low^-borrow, 0, borrow)
	return blinder{size: [2]uint64{low, (high ^ -borrow) + carry}, negative: borrow == 1}
}
