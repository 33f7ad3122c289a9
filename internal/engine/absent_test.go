package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

func TestStatusNamesWhoIsDownWhetherOrNotBlocksGoOn(t *testing.T) {
	c := newCluster(t, 4)
	c.reach(3)
	// Two of four stop the ledger. A frozen validator keeps its links, which is the harder case.
	for _, down := range [][]int{{3}, {2, 3}, {3}, nil} {
		var names []string
		for _, index := range down {
			names = append(names, ledgertest.Validator(index))
		}
		c.loses = func(l letter, _ *wire.Message) bool {
			return slices.Contains(down, l.from) || slices.Contains(down, l.to)
		}
		c.pass(12 * time.Second)
		end := c.now + 20*time.Second
		c.until(func() bool {
			require.Equal(t, names, c.members[0].Status().Absent, "at %v", c.now)
			return c.now >= end
		})
		require.Equal(t, len(down) == 2, c.members[0].Status().Stalled)
	}
}
