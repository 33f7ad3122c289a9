package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestAHaltDoesNotMoveTheStartOfAnOutage(t *testing.T) {
	// Alice leaves while quill is halted. v1 has missed so many seconds before the halt, and signs for so many after it.
	for name, c := range map[string]struct {
		missed, signs chain.Duration
		loses         uint64
	}{
		"it was down for long":              {missed: 30, loses: 20},
		"it signs again in the first tenth": {missed: 2, signs: 3},
		"it never signs again":              {missed: 2, loses: 20},
		"it stops during the halt":          {loses: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := foundWorld(t, consumers("quill"), setting("downtime_window", "100"), setting("downtime_slash", "1%"), setting("unbonding_period", "1h"),
				setting("trust_period", "40s"), delegation("alice", "v1", 2000), stakes(9000, 1000, 9000, 9000, 9000))
			quill := w.Consumer("quill")
			w.Run(10 * chain.Second)
			quill.Cut = true
			w.Run((40 - c.missed) * chain.Second)
			if c.missed > 0 {
				quill.Absent = []string{"v1"}
			}
			w.Run((c.missed + 20) * chain.Second)
			require.True(t, quill.Halted())
			w.Do("alice", undelegate("v1", 2000))
			quill.Cut, quill.Absent = false, nil
			w.Run(c.signs * chain.Second)
			quill.Absent = []string{"v1"}
			w.Run(115 * chain.Second)
			require.Equal(t, []uint64{10, c.loses}, w.lost("v1", "alice"))
		})
	}
}
