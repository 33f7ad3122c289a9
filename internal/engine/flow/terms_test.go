package flow

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWindowNamesTheTermThatSetIt(t *testing.T) {
	for want, prepare := range map[string]func(*rig){
		"the leader's jobs' time":                          func(*rig) {},
		"the leader's uplink":                              func(r *rig) { r.uplink.limit = mega },
		"the leader's disk":                                func(r *rig) { r.free = 1 << 20 },
		"the leader's cores":                               func(r *rig) { r.machine.Limit = 0.5; r.machine.Cores = 4 },
		"a quorum's offers [the leader's: share of cores]": func(r *rig) { r.machine.Ledgers, r.machine.Others = 13, 0.9 },
	} {
		r := newRig(t)
		prepare(r)
		r.work(5, mega, 10*mega)
		r.hear(slices.Repeat([]Rate{r.Offered()}, 9)...)
		r.BlockBytes(0, r.now)
		require.Equal(t, want, r.Limit(0))
	}
}
