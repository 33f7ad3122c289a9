package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
)

// commitAndRestore has a block saved only by a validator that is then restored, as is a second of its three signers. The
// keeper is left with the only lock, and the laggard never saw the block. It returns that block's height.
func commitAndRestore(s script, keeper, laggard *node) (height uint64) {
	c := s.provider()
	restored := except(c.nodes, keeper, laggard)
	backups := backUp(restored)
	s.grow(c, 1)
	s.await("all have the block", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.saved < c.height() })
	})
	height = c.height() + 1
	defer s.mesh.sieves.add(func(from, to *node, _ *wire.Message) bool { return from == laggard || to == laggard })()
	defer s.reserve(chain.KindCommit, restored[0])()
	s.await("one has saved the next", func() bool { return restored[0].saved == height })
	require.NotNil(s.t, keeper.signer.Status().Lock)
	for _, n := range restored {
		n.replaceDisk(n.restored(backups[n], false))
	}
	for _, n := range restored {
		n.start()
	}
	return height
}

func TestTwoRestoredHomesOfFourKeepABlockThatNobodyElseHadSaved(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	keeper, laggard := c.nodes[0], c.nodes[3]
	// The keeper answers every question, but its lock reaches nobody.
	speak := s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
		return from == keeper && (certifies(m, chain.KindPrepare) || m.Proposal != nil && m.Proposal.Lock != nil)
	})
	height := commitAndRestore(s, keeper, laggard)
	s.pass(time.Minute)
	require.Equal(t, height, c.height())
	speak()
	s.recovers()
}

func TestAWipedValidatorBehindACutLearnsOfLocksThroughItsCarrier(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	beyond, rider := c.nodes[:2], c.nodes[3]
	resume := s.lose(chain.KindCommit)
	s.awaitRound(1, c.nodes...)
	s.mesh.cuts.add(func(from, to *node) bool {
		return from == rider && slices.Contains(beyond, to) || to == rider && slices.Contains(beyond, from)
	})
	// Without the first validator's prepares, the height needs the rider's.
	s.mesh.sieves.add(func(_, _ *node, m *wire.Message) bool {
		return castsVote(m, chain.KindPrepare) && votesIn(m)[0].Signer == 0 || certifies(m, chain.KindPrepare) && certificateIn(m).Round > 1 && certificateIn(m).Has(0)
	})
	rider.replaceDisk(memdisk.New())
	s.pass(10 * time.Second)
	resume()
	rider.start()
	s.grow(c, 3)
}
