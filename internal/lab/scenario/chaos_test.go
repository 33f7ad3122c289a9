package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/netview"
)

func TestASeedFixesTheFaultsAndAFullRunMeetsEveryKind(t *testing.T) {
	draw := func(seed uint64) (lines []string, kinds map[string]bool) {
		kinds = map[string]bool{}
		for _, b := range drawBlows(rand.New(rand.NewPCG(seed, 0)), 5*time.Minute, []string{"v0", "v1", "v2", "v3"}, make([]netview.Ledger, 4)) {
			kinds[fmt.Sprintf("%p", b.strike)] = true
			lines = append(lines, fmt.Sprintf("%p %v %v %v %d %d", b.strike, b.at, b.lasts, b.validators, b.some, len(b.ledgers)))
		}
		return lines, kinds
	}
	first, kinds := draw(7)
	again, _ := draw(7)
	other, _ := draw(8)
	require.Equal(t, first, again)
	require.NotEqual(t, first, other)
	require.Len(t, kinds, 10)
}
