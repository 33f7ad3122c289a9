package diskwatch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A grower is a consumer on a disk.
type grower struct {
	Share
	size     int64
	measured int
	isDown   bool
}

func (g *grower) look(free int64) {
	g.isDown = g.Judge(free, g.isDown, func() int64 { g.measured++; return g.size })
}

// flood returns what is left once the node is stopped.
func (g *grower) flood(free int64) int64 {
	for g.look(free); !g.isDown && free > 0; g.look(free) {
		g.size, free = g.size+1<<16, free-1<<16
	}
	return free
}

func TestAFloodTakesAThirdOfTheReserve(t *testing.T) {
	for free, left := range map[int64]int64{4 * ReserveBytes: ReserveBytes * 2 / 3, 12 << 20: 8 << 20} {
		var g grower
		require.InEpsilon(t, left, g.flood(free), 0.1)
		require.Less(t, g.measured, 20)
	}
}

func TestAStoppedConsumerWaitsForRoomOrItsOperator(t *testing.T) {
	var g grower
	left := g.flood(12 << 20)
	g.look(left + 1<<20)
	require.True(t, g.isDown)
	g.isDown = false
	require.InEpsilon(t, left*2/3, g.flood(left), 0.1)
	g.look(12 << 20)
	require.False(t, g.isDown)
}

func TestAConsumerIsNotStoppedForWhatOthersHaveWritten(t *testing.T) {
	g := grower{size: 1 << 40}
	for free := int64(2 * ReserveBytes); free >= 0; free -= 1 << 20 {
		g.size += 1 << 10
		g.look(free)
		require.False(t, g.isDown)
	}
}
