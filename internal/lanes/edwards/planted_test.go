package edwards

import (
	"flag"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/planttest"
	"harbor/internal/lanes"
)

var planted = flag.Bool("planted", false, "build each planted bug, and see the checks find it")

// A check is the arguments of `go test`.
type check []string

var (
	proof    = check{"-tags", "limbproof", "../field"}
	bounds   = check{"../field"}
	selfTest = check{"-run", "SelfTest", "."}
	scalars  = check{"-run", "Scalars|Digits", "."}
	vectors  = check{"-run", "PublicVectors", "."}
)

var (
	narrowBounds   = check{"../avx2/field"}
	narrowSelfTest = check{"-run", "SelfTest", "../avx2/edwards"}
)

func (c check) lanes() int {
	if strings.Contains(c[len(c)-1], "avx2") {
		return 4
	}
	return 8
}

func only(test string) check { return check{"-run", test, "."} }

// Each bug replaces some text of one file, through an overlay, so none is ever in the source.
var bugs = []struct {
	name, file, right, wrong string
	foundBy                  []check
}{
	{"a carry from the wrong limb", "../field/arithmetic.go", "settle(a3, carryOf(a2)", "settle(a3, carryOf(a1)", []check{proof, selfTest}},
	{"the top carry is not folded", "../field/arithmetic.go", "timesNineteen(carryOf(a4))", "carryOf(a4)", []check{proof, selfTest}},
	{"a lost half of a product", "../field/arithmetic.go", "c5, out[4] = c5.Add(h).Add(g)", "c5, out[4] = c5.Add(h).Add(g.Sub(g))", []check{proof, vectors}},
	// These two go wrong only for limbs that random inputs never reach.
	{"a carry that can be negative", "../field/arithmetic.go", "carryBias = 1 << 10", "carryBias = 1 << 5", []check{proof, bounds}},
	{"a magic number too near its octave's edge", "../field/arithmetic.go", "highMagic = 3 << 102", "highMagic = 1<<103 + 1<<101 - 1<<80", []check{proof, bounds}},
	{"a negative number's parity", "../field/lanes.go", ".Xor(carry)", "", []check{bounds, selfTest}},
	{"a lost carry of a sum of scalars", "scalar.go", "w[6] += mulAdd", "_ = mulAdd", []check{scalars}},
	{"a lost carry of a scalar's bias", "scalar.go", "bits.Add64(s[2], t[2], carry)", "bits.Add64(s[2], t[2], 0)", []check{scalars, vectors}},
	{"a lost carry of a negated factor", "digits.go", "(high ^ -borrow) + carry", "(high ^ -borrow) + carry&0", []check{scalars}},
	{"too little of the cofactor", "sum.go", "r.double(&r.folded, 3)", "r.double(&r.folded, 2)", []check{vectors}},
	{"an S that is not reduced", "batch.go", "!reduced {", "!reduced && false {", []check{vectors}},
	{"factors that are not random", "batch.go", "rand.Read(seed[:])", "rand.Read(seed[:0])", []check{only("Afresh")}},
	{"all zeros is neutral", "point.go", "zero&0b111 == 0b011", "zero&0b011 == 0b011", []check{only("OnlyTheNeutral")}},
	{"a point off the curve", "decode.go", "r.fits(p) != 1<<laneCount-1", "r.fits(p) == 0", []check{only("Decod")}},
	{"the point of order two is neutral", "point.go", "zero&0b111 == 0b011", "zero&0b101 == 0b001", []check{only("OnlyTheNeutral")}},
	{"an S that equals the order", "batch.go", "s.minus(&order)", "s.minus(&scalar{order[0] + 1, order[1], 0, order[3]})", []check{only("FromTheOrder")}},
	{"a short seed", "batch.go", "rand.Read(seed[:])", "rand.Read(seed[:8])", []check{only("Afresh")}},
	{"a bucket that is not emptied", "buckets.go", "range half + 1", "range half", []check{only("KindredPoints")}},
	{"every batch holds", "sum.go", "return r.isNeutral(&r.folded)", "return true", []check{selfTest}},
	{"AVX2: times eleven", "../avx2/field/width.go", "ShiftAllLeft(4)", "ShiftAllLeft(3)", []check{narrowBounds, narrowSelfTest}},
	{"AVX2: a carry without its sign", "../avx2/field/width.go", ".Sub(EveryInt(carryBias))", "", []check{narrowBounds}},
	{"AVX2: a mixture's negation is off by one", "../avx2/field/width.go", ".Sub(m.negative)", "", []check{narrowBounds, narrowSelfTest}},
	{"AVX2: a digit's sign is lost", "../avx2/edwards/width.go", ".Xor(flip)", ".Xor(flip.Xor(flip))", []check{narrowSelfTest}},
}

func TestPlantedBugsAreFound(t *testing.T) {
	if !*planted {
		t.Skip("run it with -planted")
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			overlay := planttest.Overlay(t, bug.file, bug.right, bug.wrong)
			for _, c := range bug.foundBy {
				if err := lanes.Unusable(c.lanes()); err != nil && !slices.Equal(c, proof) {
					t.Skip(err)
				}
				output, _ := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-overlay", overlay}, c...)...).CombinedOutput()
				require.Contains(t, string(output), "--- FAIL", "go test %s", c)
			}
		})
	}
}
