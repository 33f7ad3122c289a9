package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestAHolderWhoLeftBetweenARestartAndAnOutagePaysNothing(t *testing.T) {
	for _, scene := range []string{"provider", "quill"} {
		w := foundWorld(t, setting("downtime_window", "200"), setting("downtime_slash", "1%"), setting("unbonding_period", "10m"),
			delegation("alice", "v1", 2000), delegation("bob", "v1", 1000), stakes(1000, 1000, 9000, 9000, 9000))
		absent := &w.Provider.Absent
		if scene != "provider" {
			absent = &w.Consumer(scene).Absent
		}
		w.Run(10 * chain.Second)
		*absent = []string{"v1"}
		w.Run(4 * chain.Second)
		*absent = nil
		w.Run(2 * chain.Second)
		w.Do("alice", undelegate("v1", 2000))
		w.Run(2 * chain.Second)
		*absent = []string{"v1"}
		w.Run(30 * chain.Second)
		w.Do("bob", undelegate("v1", 1000))
		w.Run(200 * chain.Second)
		require.Equal(t, []uint64{10, 0, 10}, w.lost("v1", "alice", "bob"), "on %s", scene)
	}
}
