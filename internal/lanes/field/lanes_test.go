//go:build goexperiment.simd && amd64 && !limbproof

package field

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lanes"
)

// The proof is of the source. These tests are of what the compiler and the processor make of it.

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func rounds(t *testing.T) int {
	if err := lanes.Unusable(Lanes); err != nil {
		t.Skip(err)
	}
	SetUp()
	if testing.Short() {
		return 300
	}
	return 10_000
}

func (out *Loose) lane(lane int) *big.Int {
	n := new(big.Int)
	for i := 4; i >= 0; i-- {
		n.Lsh(n, limbBits).Add(n, big.NewInt(int64(Words(&out[i])[lane])))
	}
	return n
}

func (out *Loose) asTight() (a Tight) {
	for i := range a {
		for lane, limb := range Words(&out[i]) {
			Words(&a[i])[lane] = math.Float64bits(float64(int64(limb)))
		}
	}
	return a
}

func (out *Tight) asLoose() *Loose {
	a := new(Loose)
	for i := range a {
		for lane, limb := range Words(&out[i]) {
			value := math.Float64frombits(limb)
			if value != math.Trunc(value) {
				panic("a limb is not whole")
			}
			Words(&a[i])[lane] = uint64(int64(value))
		}
	}
	return a
}

// edgy makes limbs within ±most, mostly at the ends.
func edgy(most int64) *Loose {
	a := new(Loose)
	for i := range 5 * Lanes {
		limbs := []int64{0, rand.Int64N(40), 1 << 50, 1<<50 - 1, most, most, most - rand.Int64N(1<<17), rand.Int64N(most)}
		Words(&a[i/Lanes])[i%Lanes] = uint64(limbs[rand.IntN(len(limbs))] * (1 - 2*rand.Int64N(2)))
	}
	return a
}

func expect(t *testing.T, got *Loose, bound int64, want func(lane int) *big.Int) {
	for lane := range Lanes {
		for i := range got {
			if limb := int64(Words(&got[i])[lane]); limb > bound || limb < -bound {
				t.Fatalf("limb %d is %d", i, limb)
			}
		}
		if off := got.lane(lane); off.Sub(off, want(lane)).Mod(off, prime).Sign() != 0 {
			t.Fatalf("got %v, want %v", got.lane(lane), want(lane))
		}
	}
}

func TestArithmeticAgreesWithBigIntegersAtTheBounds(t *testing.T) {
	for range rounds(t) {
		a, b, c := edgy(tightBound), edgy(tightBound), edgy(mostAddends*looseBound)
		x, y := a.asTight(), b.asTight()
		var out Loose
		out.Mul(&x, &y)
		expect(t, &out, looseBound, func(i int) *big.Int { return new(big.Int).Mul(a.lane(i), b.lane(i)) })
		out.Square(&x)
		expect(t, &out, looseBound, func(i int) *big.Int { return new(big.Int).Mul(a.lane(i), a.lane(i)) })
		x.Set(c)
		expect(t, x.asLoose(), tightBound, c.lane)
	}
}

func TestJudgeSeesThroughEveryFormOfANumber(t *testing.T) {
	for round := range rounds(t) {
		a := edgy(looseBound)
		for i := range 5 * Lanes * (round % 2) { // Small multiples of p, and their neighbours.
			limbOfP := []int64{1<<51 - 19, 1<<51 - 1}[min(i/Lanes, 1)]
			Words(&a[i/Lanes])[i%Lanes] = uint64(int64(i%Lanes-4+round%7)*limbOfP + rand.Int64N(8)/7*(1-2*rand.Int64N(2)))
		}
		var x Tight
		x.Set(a)
		zero, odd := x.Judge()
		for lane := range Lanes {
			residue := new(big.Int).Mod(a.lane(lane), prime)
			require.Equal(t, residue.Sign() == 0, zero>>lane&1 == 1, a.lane(lane))
			require.EqualValues(t, residue.Bit(0), odd>>lane&1, a.lane(lane))
		}
	}
}

func TestSetLaneReadsAllBitsButTheTop(t *testing.T) {
	rounds(t)
	for bit := range 256 {
		var encoded [32]byte
		var a Loose
		number := new(big.Int).Lsh(big.NewInt(1), uint(bit))
		slices.Reverse(number.FillBytes(encoded[:]))
		a.SetLane(bit%Lanes, &encoded)
		require.Zero(t, number.SetBit(number, 255, 0).Cmp(a.lane(bit%Lanes)), bit)
	}
}

func TestAMixtureCannotOverflowALimb(t *testing.T) {
	count := rounds(t)
	require.Panics(t, func() { NewMixture([4][4]int8{{2, -3}}) })
	rows := [4][4]int8{{1, -1, 2, 0}, {0, 0, 0, -4}, {0, 1, 1, 1}, {4}}
	mixture := NewMixture(rows)
	for range count {
		a := edgy(looseBound)
		var out Tight
		out.Mix(a, &mixture)
		expect(t, out.asLoose(), tightBound, func(lane int) *big.Int {
			sum := new(big.Int)
			for from := 0; lane < 4 && from < 4; from++ {
				sum.Add(sum, new(big.Int).Mul(a.lane(from), big.NewInt(int64(rows[lane][from]))))
			}
			return sum
		})
	}
}
