package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A validator must keep each block that it has prepared until the height ends, so rounds are what fills its disk.
func TestRoundsWhoseBlocksAThirdRefusesSlowDown(t *testing.T) {
	c := newCluster(t, 7)
	for _, m := range c.members[:3] {
		m.stepped = -time.Hour
	}
	preparer := c.members[6]
	roundsIn := func(minutes int) uint32 {
		before := preparer.Status().Round
		for range 2 * minutes {
			c.pass(30 * time.Second)
		}
		return preparer.Status().Round - before
	}
	roundsIn(4)
	require.EqualValues(t, 3, preparer.Head().Height)
	require.Less(t, roundsIn(1), uint32(30))

	for _, m := range c.members[:3] {
		m.stepped = 0
	}
	c.reach(4)
}
