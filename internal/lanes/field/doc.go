// Package field computes modulo p = 2^255 − 19, on several elements at once, one in each vector lane.
//
// An element is five signed limbs, of weights 1, 2^51, … 2^204. Go cannot name AVX-512's multiplier of
// 52-bit integers, so limbs are multiplied as floats: one fused multiply-add rounds a product to its
// high half, and a second recovers the low half exactly.
//
// Two types carry the bounds that make this exact. A Tight can be multiplied, which gives a Loose.
// Loose values can be added, which gives a Tight. No operation makes a Loose larger, so whatever compiles
// stays in bounds, provided that other packages only move limbs between lanes or negate them.
// proof_test.go runs arithmetic.go on symbols in place of numbers, and so proves every result and
// bound for all inputs:
//
//	go test -tags limbproof ./internal/lanes/field
//
// Nothing here takes constant time, so it must never see a secret.
package field
