package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/p2p/peer"
	"harbor/internal/storage/disk/memdisk"
)

func TestAFollowerFindsTheOneValidatorThatHasTheOldBlocks(t *testing.T) {
	t.Parallel()
	p := calmPlan(12, 0)
	p.follower = true
	s := newScript(t, p)
	s.grow(s.provider(), 20)
	follower := s.nodes[len(s.nodes)-1]
	s.restartFrom(follower, memdisk.New())
	at := slices.IndexFunc(s.nodes, func(n *node) bool {
		return !slices.ContainsFunc(follower.process.targets, func(target peer.Target) bool { return target.Address == n.address })
	})
	archive := s.nodes[at]
	require.NotSame(t, follower, archive)
	for _, n := range except(s.nodes, follower, archive) {
		require.NoError(t, n.process.engine.Blocks().Prune(10))
	}
	s.pass(time.Minute)
	require.EqualValues(t, 1, follower.process.engine.Blocks().First())
}
