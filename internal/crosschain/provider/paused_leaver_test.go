package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestAPauseDoesNotMoveTheStartOfAnOutage(t *testing.T) {
	for name, c := range map[string]struct {
		// Alice leaves once v1 has missed so many blocks, and v1 is out of the set for a while from pausedAt.
		leavesAt, pausedAt, pause chain.Duration
		loses                     uint64
	}{
		"a long pause after she left":   {leavesAt: 15, pausedAt: 17, pause: 120, loses: 20},
		"she left in the first tenth":   {leavesAt: 2, pausedAt: 17, pause: 120, loses: 20},
		"a short pause before she left": {leavesAt: 5, pausedAt: 2, pause: 10, loses: 20},
	} {
		for _, scene := range []string{"provider", "quill"} {
			t.Run(name+" on "+scene, func(t *testing.T) {
				t.Parallel()
				w := foundWorld(t, setting("downtime_window", "100"), setting("downtime_slash", "1%"), setting("unbonding_period", "1h"),
					setting("max_validators", "5"), delegation("alice", "v1", 2000), stakes(9000, 5000, 9000, 9000, 9000, 1000))
				w.Run(10 * chain.Second)
				if scene == "provider" {
					w.Provider.Absent = []string{"v1"}
				} else {
					w.Consumer(scene).Absent = []string{"v1"}
				}
				for second := range chain.Duration(120) {
					switch second {
					case c.leavesAt:
						w.Do("alice", undelegate("v1", 2000))
					case c.pausedAt:
						w.Do("bob", delegate("v5", 7000))
						w.Run(c.pause * chain.Second)
						w.Do("bob", undelegate("v5", 7000))
					default:
						w.Step()
					}
				}
				require.Equal(t, []uint64{50, c.loses}, w.lost("v1", "alice"))
			})
		}
	}
}
