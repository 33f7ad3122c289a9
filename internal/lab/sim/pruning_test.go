package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
)

// pastOneSnapshot returns a network that takes snapshots as seldom as a real one, and has just taken its first.
func pastOneSnapshot(t *testing.T) script {
	p := calmPlan(4, 0)
	p.snapshotStep = 0
	s := newScript(t, p)
	s.grow(s.provider(), 305)
	s.grow(s.provider(), 305)
	return s
}

func TestAPruningNodeThatLostItsDiskDoesNotFetchAllOfHistory(t *testing.T) {
	t.Parallel()
	s := pastOneSnapshot(t)
	n, lowest := s.nodes[0], uint64(math.MaxUint64)
	n.validator.keepBlocks = 2
	s.restartFrom(n, memdisk.New())
	s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
		if from == n && m.WantBlock != nil && m.WantBlock.Part == wire.PartAll {
			lowest = min(lowest, m.WantBlock.Height)
		}
		return false
	})
	s.pass(30 * time.Second)
	require.Greater(t, lowest, uint64(100))
	s.recovers()
}

func TestTurningPruningOnClearsAFullDisk(t *testing.T) {
	t.Parallel()
	s := pastOneSnapshot(t)
	n := s.nodes[0]
	full := n.process
	n.disk.SetCapacity(n.disk.Used() + 10)
	s.grow(s.provider(), 5)
	require.ErrorContains(t, full.engine.Err(), "free some space")
	n.validator.keepBlocks = 2
	s.recovers()
}

func TestANodeWithNothingToReplayPrunesBeforeItWrites(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 0)
	p.snapshotStep, p.settings.BlockInterval = 1, 10*chain.Second
	p.settings.TrustPeriod, p.settings.UnbondingPeriod = chain.Minute, chain.Minute
	s := newScript(t, p)
	s.grow(s.provider(), 50)
	s.pass(5 * time.Second)
	n := s.nodes[0]
	n.kill()
	n.disk.SetCapacity(n.disk.Used())
	n.validator.keepBlocks = 2
	n.start()
	started := n.process
	s.grow(s.provider(), 1)
	s.awaitLevel(n)
	require.NoError(t, started.engine.Err())
}
