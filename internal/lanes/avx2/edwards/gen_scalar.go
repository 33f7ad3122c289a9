// Code generated from ../../edwards/scalar.go. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package edwards

import (
	"encoding/binary"
	"math/bits"
)

type (
	// A scalar is a number in little-endian words. It stands for its residue modulo the group's order.
	scalar [4]uint64
	// A wide is a hash, or a sum of products, that has not been reduced.
	wide [8]uint64
)

var (
	order = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}
	// fourOrders exceeds 2^254.
	fourOrders = scalar{0x60498c6973d74fb4, 0x537be77a8bde7359, 0, 1 << 62}
	// wordWeights[i] is 2^(64·(i+4)) modulo the order.
	wordWeights = [4]scalar{
		{0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff},
		{0x5812631a5cf5d3ed, 0x93b8c838d39a5e06, 0xb2106215d086329a, 0x0ffffffffffffffe},
		{0x39822129a02a6271, 0xb64a7f435e4fdd95, 0x7ed9ce5a30a2c131, 0x02106215d086329a},
		{0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0x0ed9ce5a30a2c131},
	}
)

func scalarOf(b *[32]byte) scalar {
	word := binary.LittleEndian.Uint64
	return scalar{word(b[:]), word(b[8:]), word(b[16:]), word(b[24:])}
}

// minus returns s − t modulo 2^256, and whether s is less than t.
func (s *scalar) minus(t *scalar) (difference scalar, less bool) {
	var borrow uint64
	difference[0], borrow = bits.Sub64(s[0], t[0], 0)
	difference[1], borrow = bits.Sub64(s[1], t[1], borrow)
	difference[2], borrow = bits.Sub64(s[2], t[2], borrow)
	difference[3], borrow = bits.Sub64(s[3], t[3], borrow)
	return difference, borrow == 1
}

// plus returns s + t modulo 2^256.
func (s *scalar) plus(t *scalar) (sum scalar) {
	var carry uint64
	sum[0], carry = bits.Add64(s[0], t[0], 0)
	sum[1], carry = bits.Add64(s[1], t[1], carry)
	sum[2], carry = bits.Add64(s[2], t[2], carry)
	sum[3], _ = bits.Add64(s[3], t[3], carry)
	return sum
}

// mulAdd adds a·k to sum, and returns what is carried out of it.
func mulAdd(sum *[6]uint64, a *scalar, k uint64) (carry uint64) {
	h0, l0 := bits.Mul64(a[0], k)
	h1, l1 := bits.Mul64(a[1], k)
	h2, l2 := bits.Mul64(a[2], k)
	h3, l3 := bits.Mul64(a[3], k)
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	sum[0], carry = bits.Add64(sum[0], l0, 0)
	sum[1], carry = bits.Add64(sum[1], l1, carry)
	sum[2], carry = bits.Add64(sum[2], l2, carry)
	sum[3], carry = bits.Add64(sum[3], l3, carry)
	sum[4], carry = bits.Add64(sum[4], h3, carry)
	sum[5], carry = bits.Add64(sum[5], 0, carry)
	return carry
}

// A blinder is the random factor z of one signature. Its size is below 2^128.
type blinder struct {
	size     [2]uint64
	negative bool
}

// add adds z·a, for an a below 2^254. A product is below 2^383, so seven words hold any batch's sum.
func (w *wide) add(z *blinder, a scalar) {
	if z.negative {
		a, _ = fourOrders.minus(&a)
	}
	w[6] += mulAdd((*[6]uint64)(w[:]), &a, z.size[0])
	mulAdd((*[6]uint64)(w[1:]), &a, z.size[1])
}

// reduce returns a scalar below 2^254 that equals w modulo the order.
func (w *wide) reduce() scalar {
	s := [6]uint64{w[0], w[1], w[2], w[3]}
	for i := range wordWeights {
		mulAdd(&s, &wordWeights[i], w[4+i])
	}
	// Now s = low + 2^252·top, with top below 2^68. And 2^252 = −δ, where δ is the order's two low words.
	low := scalar{s[0], s[1], s[2], s[3] & (1<<60 - 1)}
	top := [2]uint64{s[3]>>60 | s[4]<<4, s[4] >> 60}
	var excess [6]uint64
	mulAdd(&excess, &scalar{top[0], top[1]}, order[0])
	mulAdd(&excess, &scalar{0, top[0], top[1]}, order[1])
	low = low.plus(&order)
	low, _ = low.minus((*scalar)(excess[:]))
	return low
}
