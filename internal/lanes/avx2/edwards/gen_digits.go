// Code generated from ../../edwards/digits.go. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package edwards

import "math/bits"

// laneBits is how much of a 128-bit factor falls to each lane.
const laneBits = 128 / laneCount

// A cut splits each lane's bits into digits of these widths, from the lowest. A digit of
// width w is signed, from −2^(w−1) to 2^(w−1) − 1.
type cut []int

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
	return bias(lane) * ((1<<64 - 1) / (1<<laneBits - 1))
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
