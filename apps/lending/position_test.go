package lending

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestInterestIsExactOverTheWholeRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	upTo := func(most uint64) uint64 { return min(most, random.Uint64()>>random.IntN(64)) }
	divisor := big.NewInt(int64(chain.Whole) * int64(year))
	for range 50_000 {
		principal, rate, elapsed := upTo(chain.MaxAmount), upTo(uint64(chain.Whole)), upTo(uint64(chain.Never))
		owed := new(big.Int).SetUint64(principal)
		owed.Mul(owed, big.NewInt(int64(rate))).Mul(owed, big.NewInt(int64(elapsed)))
		owed.Add(owed, divisor).Sub(owed, big.NewInt(1)).Div(owed, divisor)
		want := uint64(math.MaxUint64)
		if owed.IsUint64() {
			want = owed.Uint64()
		}
		require.Equal(t, want, interestOn(principal, chain.Fraction(rate), chain.Duration(elapsed)))
	}
}
