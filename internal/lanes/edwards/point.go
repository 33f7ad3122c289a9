//go:build goexperiment.simd && amd64

package edwards

import (
	"unsafe"

	"harbor/internal/lanes/field"
)

// The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves Revisited", and keep
// their letters. They are complete: they hold for equal points, opposite ones and those of small order.

type (
	// A point is a vector of points in extended coordinates.
	point struct{ x, y, z, t loose }
	// An affine is a vector of points whose z is 1, as y+x, y−x and 2d·x·y.
	affine struct{ plus, minus, cross tight }
	// A cached is a vector of points that are ready to be added, and whose z need not be 1.
	cached struct {
		affine
		z tight
	}
	// A spread is one point, with x, y, z and t in the first four lanes. It doubles in two
	// multiplications rather than eight, which counts where each doubling waits for the last.
	spread = loose
)

const cachedLimbs = 20

// limbs is for moving points between lanes, which is the same for every limb.
func (c *cached) limbs() *[cachedLimbs]ints { return (*[cachedLimbs]ints)(unsafe.Pointer(c)) }

func (c *cached) negate(p *cached) {
	for limb := range c.z {
		c.plus[limb], c.minus[limb], c.z[limb] = p.minus[limb], p.plus[limb], p.z[limb]
		c.cross[limb] = field.Floats{}.Sub(p.cross[limb])
	}
}

// An adder is the room for the formulas' intermediate values.
type adder struct {
	a, b, c, d loose
	e, f, g, h tight
	q          cached
}

func (r *adder) mul(out, a, b *tight) {
	r.a.Mul(a, b)
	out.Set(&r.a)
}

// beginAffine starts to add q to p. It is the last use of q, and finish(out, &p.z) must follow.
func (r *adder) beginAffine(p *point, q *affine) {
	r.e.Difference(&p.y, &p.x)
	r.f.Sum(&p.y, &p.x)
	r.g.Set(&p.t)
	r.a.Mul(&r.e, &q.minus)
	r.b.Mul(&r.f, &q.plus)
	r.c.Mul(&r.g, &q.cross)
}

// finish ends an addition whose first three terms are in r.a, r.b and r.c. The fourth is twice zz.
func (r *adder) finish(out *point, zz *loose) {
	r.e.Difference(&r.b, &r.a)
	r.h.Sum(&r.b, &r.a)
	r.f.TwiceMinus(zz, &r.c)
	r.g.TwicePlus(zz, &r.c)
	out.x.Mul(&r.e, &r.f)
	out.t.Mul(&r.e, &r.h)
	out.y.Mul(&r.g, &r.h)
	out.z.Mul(&r.f, &r.g)
}

func (r *adder) cache(out *cached, p *point) {
	r.e.Set(&p.t)
	out.plus.Sum(&p.y, &p.x)
	r.a.Mul(&r.e, &curve.twoD)
	out.minus.Difference(&p.y, &p.x)
	out.z.Set(&p.z)
	out.cross.Set(&r.a)
}

func (r *adder) addCached(p *point, q *cached) {
	r.h.Set(&p.z)
	r.beginAffine(p, &q.affine)
	r.d.Mul(&r.h, &q.z)
	r.finish(p, &r.d)
}

// add adds q to p. They may be the same.
func (r *adder) add(p, q *point) {
	r.cache(&r.q, q)
	r.addCached(p, &r.q)
}

// spreadFormulas are the sums within the formulas, as mixtures of a spread's lanes.
type spreadFormulas struct {
	toSquare, afterSquare, toMultiply, afterMultiply, toJudge field.Mixture
	// left and right pair e, f, g and h so that their products are x, y, z and t.
	left, right field.Choice
}

func (s *spreadFormulas) setUp() {
	s.toSquare = field.NewMixture([4][4]int8{{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}, {1, 1, 0, 0}})
	s.afterSquare = field.NewMixture([4][4]int8{{1, 1, 0, -1}, {1, -1, 2, 0}, {1, -1, 0, 0}, {1, 1, 0, 0}})
	s.toMultiply = field.NewMixture([4][4]int8{{-1, 1, 0, 0}, {1, 1, 0, 0}, {0, 0, 0, 1}, {0, 0, 1, 0}})
	s.afterMultiply = field.NewMixture([4][4]int8{{-1, 1, 0, 0}, {0, 0, -1, 2}, {0, 0, 1, 2}, {1, 1, 0, 0}})
	s.toJudge = field.NewMixture([4][4]int8{{1, 0, 0, 0}, {0, 1, -1, 0}, {0, 0, 1, 0}})
	s.left, s.right = field.Choose([laneCount]int{0, 2, 1, 0}), field.Choose([laneCount]int{1, 3, 2, 3})
}

// finishSpread ends a doubling or an addition whose four terms are in the lanes of r.a.
func (r *adder) finishSpread(out *spread, toEFGH *field.Mixture) {
	r.e.Mix(&r.a, toEFGH)
	r.f.Shuffle(&r.e, &curve.left)
	r.g.Shuffle(&r.e, &curve.right)
	out.Mul(&r.f, &r.g)
}

func (r *adder) double(p *spread, times int) {
	for range times {
		r.e.Mix(p, &curve.toSquare)
		r.a.Square(&r.e)
		r.finishSpread(p, &curve.afterSquare)
	}
}

// foldIn takes the lanes of q from the last to the first, and for each sets p to 2^laneBits·p plus that lane.
// If p is still neutral, the first doublings are left out.
func (r *adder) foldIn(p *spread, neutral bool, q *point) {
	r.cache(&r.q, q)
	terms := [4]*tight{&r.q.minus, &r.q.plus, &r.q.cross, &r.q.z}
	for lane := laneCount - 1; lane >= 0; lane-- {
		r.h = tight{}
		for limb := range r.h {
			for i := range terms {
				field.Words(&r.h[limb])[i] = field.Words(&terms[i][limb])[lane]
			}
		}
		if !neutral || lane < laneCount-1 {
			r.double(p, laneBits)
		}
		r.e.Mix(p, &curve.toMultiply)
		r.a.Mul(&r.e, &r.h)
		r.finishSpread(p, &curve.afterMultiply)
	}
}

// isNeutral reports whether x = 0 and y = z. It also requires z ≠ 0, since (0:0:0:0) is no point,
// and is what a fault in the arithmetic would most likely leave.
func (r *adder) isNeutral(p *spread) bool {
	r.e.Mix(p, &curve.toJudge)
	zero, _ := r.e.Judge()
	return zero&0b111 == 0b011
}
