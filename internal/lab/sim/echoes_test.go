package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine/standing"
	"harbor/internal/p2p/wire"
)

// delayBlocks has so many equal validators answer each other, but lose every vote. Each node is asked for its status all the time.
func delayBlocks(t *testing.T, validators int) (s script, echoes *int) {
	if testing.Short() {
		t.Skip("a set that is large enough takes several seconds")
	}
	t.Parallel()
	plan := calmPlan(validators, 0)
	plan.seed = 2
	s, echoes = newScript(t, plan), new(int)
	s.mesh.sieves.add(func(_, _ *node, m *wire.Message) bool {
		if m.Echo != nil {
			*echoes++
		}
		return m.Vote != nil
	})
	s.pass(15 * time.Second)
	return s, echoes
}

func TestALateBlockAmongManyCostsEchoesOnlyForAQuery(t *testing.T) {
	s, echoes := delayBlocks(t, 51)
	p := s.nodes[0].process
	require.Zero(t, *echoes)
	require.False(t, p.engine.CaughtUp())
	var isAnswered bool
	p.call(func() { p.engine.AwaitCurrent(standing.Read, func(isCurrent bool) { isAnswered = isCurrent }) })
	s.pass(time.Second)
	require.True(t, isAnswered)

	s.pass(time.Minute)
	require.True(t, p.engine.CaughtUp(), "by now the ledger has stalled")
}

func TestAStallAmongManyIsPlainOnceAThirdIsDown(t *testing.T) {
	s, _ := delayBlocks(t, 51)
	for _, n := range s.nodes[34:] {
		n.kill()
	}
	s.pass(3 * time.Second)
	require.True(t, s.nodes[0].process.engine.CaughtUp())
}

func TestALateBlockAmongFewLeavesNodesCurrent(t *testing.T) {
	s, _ := delayBlocks(t, 10)
	require.True(t, s.nodes[0].process.engine.CaughtUp())
}
