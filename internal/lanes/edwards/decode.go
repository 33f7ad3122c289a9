//go:build goexperiment.simd && amd64

package edwards

import "slices"

// decodedAtOnce is how many vectors of points are in flight, so that the multiplier never waits for a result.
const decodedAtOnce = 4

type (
	// A coded is a vector of points on their way in. The curve is v·x² = u, with u = y² − 1 and v = d·y² + 1.
	coded struct {
		x, y loose
		u, v tight
	}
	powers [decodedAtOnce]tight

	// A decoder is the room for finding points from their encodings.
	decoder struct {
		adder
		coded                [decodedAtOnce]coded
		base, low, high, run powers
	}
)

// decode fills out with a point in each lane, and reports whether all are on the curve. As ZIP-215 demands,
// it takes a y that is not reduced, and an x of zero with either sign.
func (r *decoder) decode(out []affine, encodings []*[32]byte) bool {
	for some := range slices.Chunk(encodings, laneCount*decodedAtOnce) {
		var signs [decodedAtOnce]uint8
		vectors := r.coded[:vectorsFor(len(some))]
		for i := range laneCount * len(vectors) {
			encoding := some[min(i, len(some)-1)] // Spare lanes repeat the last point.
			vectors[i/laneCount].y.SetLane(i%laneCount, encoding)
			signs[i/laneCount] |= encoding[31] >> 7 << (i % laneCount)
		}
		r.guessRoots(vectors)
		for i := range vectors {
			if !r.settle(&out[i], &vectors[i], signs[i]) {
				return false
			}
		}
		out = out[len(vectors):]
	}
	return true
}

// guessRoots sets x to u·(uv)^(2^252 − 3). If u/v has a root, that is one, or one divided by √−1.
func (r *decoder) guessRoots(vectors []coded) {
	for i := range vectors {
		p := &vectors[i]
		r.e.Set(&p.y)
		r.c.Square(&r.e)
		p.u.Difference(&r.c, &curve.one)
		r.e.Set(&r.c)
		r.b.Mul(&r.e, &curve.d)
		p.v.Sum(&r.b, &curve.one)
		r.mul(&r.base[i], &p.u, &p.v)
	}
	step := func(out, in *powers, squarings int, factor *powers) {
		for range squarings {
			for i := range vectors {
				vectors[i].x.Square(&in[i])
			}
			for i := range vectors {
				r.run[i].Set(&vectors[i].x)
			}
			in = &r.run
		}
		for i := range vectors {
			r.mul(&out[i], &r.run[i], &factor[i])
		}
	}
	// Each comment gives n, where the result is base^(2^n − 1).
	base, low, high := &r.base, &r.low, &r.high
	step(low, base, 1, base)    // 2
	step(low, low, 2, low)      // 4
	step(low, low, 1, base)     // 5
	step(low, low, 5, low)      // 10
	step(high, low, 10, low)    // 20
	step(high, high, 20, high)  // 40
	step(low, high, 10, low)    // 50
	step(high, low, 50, low)    // 100
	step(high, high, 100, high) // 200
	step(low, high, 50, low)    // 250
	step(low, low, 2, base)
	for i := range vectors {
		vectors[i].x.Mul(&low[i], &vectors[i].u)
	}
}

// settle turns a guess into the root of the right sign. It tests the root that it uses, so no fault
// in guessRoots can let in a point that is off the curve.
func (r *decoder) settle(out *affine, p *coded, signs uint8) bool {
	fits := r.fits(p)
	r.a.Mul(&r.e, &curve.rootOfMinusOne)
	p.x.Take(&r.a, ^fits)
	if r.fits(p) != 1<<laneCount-1 {
		return false
	}
	_, odd := r.e.Judge()
	p.x.Negate(odd ^ signs)

	out.plus.Sum(&p.y, &p.x)
	out.minus.Difference(&p.y, &p.x)
	r.e.Set(&p.x)
	r.f.Set(&p.y)
	r.mul(&r.f, &r.f, &r.e)
	r.mul(&out.cross, &r.f, &curve.twoD)
	return true
}

// fits gives a bit for each lane in which v·x² = u. It leaves x in r.e.
func (r *decoder) fits(p *coded) uint8 {
	r.e.Set(&p.x)
	r.mul(&r.f, &r.e, &r.e)
	r.a.Mul(&r.f, &p.v)
	r.b.Mul(&p.u, &curve.tightOne)
	r.f.Difference(&r.a, &r.b)
	zero, _ := r.f.Judge()
	return zero
}
