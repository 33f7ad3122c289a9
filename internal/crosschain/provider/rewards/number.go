package rewards

import (
	"encoding/binary"
	"math/bits"

	"harbor/chain"
)

// stepsPerUnit is the precision of the index. A step is split between a validator and its holders by a
// chain.Fraction, so what anyone has earned is a whole number of 10^22ths of a unit. That is below
// 2^127 for any amount.
const stepsPerUnit = 1e16

// A number wraps at 2^128. An index or an offset may wrap, since only sums that are an amount are ever read.
type number struct{ high, low uint64 }

func product(a, b uint64) number {
	high, low := bits.Mul64(a, b)
	return number{high, low}
}

func (n number) plus(m number) number {
	low, carry := bits.Add64(n.low, m.low, 0)
	return number{n.high + m.high + carry, low}
}

func (n number) minus(m number) number {
	low, borrow := bits.Sub64(n.low, m.low, 0)
	return number{n.high - m.high - borrow, low}
}

func (n number) times(m number) number {
	p := product(n.low, m.low)
	p.high += n.high*m.low + n.low*m.high
	return p
}

func (n number) over(divisor uint64) (quotient number, remainder uint64) {
	quotient.high = n.high / divisor
	quotient.low, remainder = bits.Div64(n.high%divisor, n.low, divisor)
	return quotient, remainder
}

// split returns the whole units in what someone has earned, and the fraction that is left.
func (n number) split() (units uint64, fraction number) {
	steps, _ := n.over(uint64(chain.Whole))
	whole, _ := steps.over(stepsPerUnit)
	return whole.low, n.minus(whole.times(product(stepsPerUnit, uint64(chain.Whole))))
}

// A vector has a number for each asset, in the order of the pots. Those past its end are 0.
type vector []byte

const numberBytes = 16

func (v vector) len() int { return len(v) / numberBytes }

func (v vector) at(i int) number {
	if i >= v.len() {
		return number{}
	}
	return number{binary.BigEndian.Uint64(v[i*numberBytes:]), binary.BigEndian.Uint64(v[i*numberBytes+8:])}
}

func (v vector) set(i int, n number) {
	binary.BigEndian.PutUint64(v[i*numberBytes:], n.high)
	binary.BigEndian.PutUint64(v[i*numberBytes+8:], n.low)
}

func (v *vector) extend(length int) {
	if missing := length - v.len(); missing > 0 {
		*v = append(*v, make([]byte, missing*numberBytes)...)
	}
}

// add adds a multiple of another vector.
func (v *vector) add(other vector, factor number) {
	v.extend(other.len())
	for i := range other.len() {
		v.set(i, v.at(i).plus(other.at(i).times(factor)))
	}
}

// reweigh changes the offset v so that v + weight × index stays the same as the weight changes.
func (v *vector) reweigh(index vector, before, after number) { v.add(index, before.minus(after)) }
