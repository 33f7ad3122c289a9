package sim

import (
	"flag"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/state"
)

var pagedSeeds = flag.Int("paged-seeds", 6, "how many runs keep their states in pages")

func TestEveryPromiseHoldsWithTheStateInPages(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= *pagedSeeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			// With a cache that holds all, a start finds any damage.
			p := drawPlan(uint64(seed))
			p.heavy, p.faults, p.paging = false, allFaults, &state.Limits{CacheBytes: 64 << 20, DeltaBytes: 2000}
			if seed%2 == 1 {
				// With a tiny one the simulator's own checks could be the first to meet it, and they cannot stop as a node does.
				p.paging.CacheBytes = 8000
				p.faults = slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool { return f.name == "damaged disk" })
			}
			w := newWorld(p, nil)
			w.storm()
			w.demandRecovery()
			require.Nil(t, w.violation)
		})
	}
}
