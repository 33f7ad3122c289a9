package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
)

func TestAHolderWhoLeavesEarlyInAnOutagePaysForIt(t *testing.T) {
	w := foundWorld(t, setting("downtime_window", "200"), setting("downtime_slash", "1%"), setting("unbonding_period", "10m"),
		delegation("alice", "v1", 2000), stakes(1000, 1000, 9000, 9000, 9000))
	w.Run(10 * chain.Second)
	w.Consumer("quill").Absent = []string{"v1"}
	w.Run(7 * chain.Second)
	w.Do("alice", undelegate("v1", 2000))
	w.Run(230 * chain.Second)
	require.Equal(t, []uint64{10}, w.lost("v1"))
	knownbug.Expect(t, "early-leaver-skips-downtime-slash", func(t require.TestingT) { require.Equal(t, []uint64{20}, w.lost("alice")) })
}
