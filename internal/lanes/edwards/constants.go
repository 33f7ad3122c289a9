//go:build goexperiment.simd && amd64

package edwards

import (
	"math/big"
	"simd/archsimd"
	"slices"

	"harbor/internal/lanes/field"
)

type (
	tight = field.Tight
	loose = field.Loose
	ints  = field.Ints
	uints = field.Uints
)

func everyInt(n int) ints { return archsimd.BroadcastInt64x8(int64(n)) }

// curve is on the heap, since the linker does not align variables to cache lines.
var curve *curveConstants

type curveConstants struct {
	d, twoD, rootOfMinusOne, tightOne tight
	one                               loose
	neutral                           point
	neutralSpread                     spread
	neutralBucket                     bucket
	spreadFormulas
	// lane[n] is n.
	lane                [8]uints
	eight, signBit      ints
	evenPairs, oddPairs uints
}

func setUpCurve() {
	c := new(curveConstants)
	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	everyLane := func(n *big.Int) (out tight) {
		var encoded [32]byte
		var value loose
		slices.Reverse(n.Mod(n, p).FillBytes(encoded[:]))
		for lane := range 8 {
			value.SetLane(lane, &encoded)
		}
		out.Set(&value)
		return out
	}
	d := new(big.Int).ModInverse(big.NewInt(121666), p)
	c.d = everyLane(d.Mul(d, big.NewInt(-121665)))
	c.twoD = everyLane(d.Add(d, d))
	c.rootOfMinusOne = everyLane(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(p, 2), p))
	c.one[0] = everyInt(1)
	c.tightOne.Set(&c.one)

	// The neutral point has y = z = 1. In a bucket, their lowest limbs are words 5 and 10.
	c.neutral = point{y: c.one, z: c.one}
	*field.Words(&c.neutralSpread[0]) = [8]uint64{1: 1, 2: 1}
	field.Words(&c.neutralBucket[0])[5], field.Words(&c.neutralBucket[1])[2] = 1, 1
	c.setUp()

	for i := range c.lane {
		c.lane[i] = archsimd.BroadcastUint64x8(uint64(i))
	}
	c.eight, c.signBit = everyInt(8), everyInt(-1<<63)
	*field.Words(&c.evenPairs) = [8]uint64{0, 1, 4, 5, 8, 9, 12, 13}
	*field.Words(&c.oddPairs) = [8]uint64{2, 3, 6, 7, 10, 11, 14, 15}
	curve = c
}
