package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/signer"
	"harbor/internal/storage/disk/memdisk"
)

// wipe restarts a node from an empty disk, however much power has lost its data.
func (n *node) wipe() {
	n.replaceDisk(memdisk.New())
	n.start()
}

func TestTwoLostDisksOfFourWaitForTheValidatorThatHasTheBlocks(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	keeper, wiped, laggard := c.nodes[0], c.nodes[1:3], c.nodes[3]
	rejoin := s.isolate(laggard)
	s.grow(c, 5)
	keeper.kill()
	for _, n := range wiped {
		n.wipe()
	}
	rejoin()
	s.pass(30 * time.Second)
	for _, n := range wiped {
		status := n.process.engine.Status()
		require.False(t, status.Signing || status.CaughtUp)
		require.Contains(t, status.Problem, "is lost or is a copy")
	}
	keeper.start()
	s.recovers()
	for _, n := range wiped {
		s.await("it has made up for the loss", func() bool { return !n.knowsLoss() })
	}
}

// restoreTwo has two of four validators go back to where a third was cut off, while the fourth is down.
func restoreTwo(t *testing.T, p plan, blocks uint64, restore func(n *node, backup *memdisk.Disk) *memdisk.Disk) {
	s := newScript(t, p)
	c := s.provider()
	keeper, restored, laggard := c.nodes[0], c.nodes[1:3], c.nodes[3]
	rejoin, backups := s.isolate(laggard), backUp(restored)
	s.grow(c, blocks)
	s.await("the keeper has the blocks", func() bool { return keeper.saved >= c.height() })
	keeper.kill()
	for _, n := range restored {
		n.replaceDisk(restore(n, backups[n]))
		n.start()
	}
	rejoin()
	var answered bool
	for range 300 {
		s.pass(100 * time.Millisecond)
		answered = answered || restored[0].process.engine.CaughtUp() || restored[1].process.engine.CaughtUp()
	}
	require.False(t, answered && blocks > 1, "a restored node answered from an old state")
	keeper.start()
	s.recovers()
}

func TestTwoRestoredBackupsOfFourWaitForTheValidatorThatHasTheBlocks(t *testing.T) {
	t.Parallel()
	for _, blocks := range []uint64{1, 5} {
		for _, inPlace := range []bool{false, true} {
			t.Run(fmt.Sprintf("homes %d blocks old, in place %v", blocks, inPlace), func(t *testing.T) {
				restoreTwo(t, calmPlan(4, 0), blocks, func(n *node, backup *memdisk.Disk) *memdisk.Disk { return n.restored(backup, inPlace) })
			})
		}
		t.Run(fmt.Sprintf("disk images %d blocks old, without the signers", blocks), func(t *testing.T) {
			p := calmPlan(4, 0)
			p.signersApart = true
			restoreTwo(t, p, blocks, func(_ *node, backup *memdisk.Disk) *memdisk.Disk { return backup })
		})
	}
}

// Nothing on such a disk is amiss, as on the original of a home that was moved. Among seven, the old ones and the
// laggards would meet R4, if the old ones' first answers still counted as intact.
func TestOldDisksThatFindTheirLaterVotesWaitForTheValidatorThatHasTheBlocks(t *testing.T) {
	t.Parallel()
	for validators, stale := range map[int]int{4: 2, 7: 4} {
		t.Run(fmt.Sprint(stale, " of ", validators), func(t *testing.T) {
			restoreMost(t, calmPlan(validators, 0), stale)
		})
	}
}

// With these seeds one old disk is slow to find its vote, while another has already fetched the block that holds it.
func TestAnOldDiskDistrustsAPeerWhoseLaterVoteItHasFetched(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 21, 22} {
		p := calmPlan(7, 0)
		p.seed = seed
		restoreMost(t, p, 4)
	}
}

// With this seed an old disk catches up to the very height of its forgotten vote, and answers from there.
func TestAnOldDiskStaysDistrustedUntilItIsPastItsForgottenVote(t *testing.T) {
	t.Parallel()
	p := calmPlan(7, 0)
	p.seed = 145
	restoreMost(t, p, 4)
}

// With these seeds one old disk's votes are in none of the newest certificates of a node that starts beside it.
func TestAnIntactNodeDistrustsAnOldDiskThatItsCertificatesLeaveOut(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{13, 18, 39, 41} {
		p := calmPlan(7, 0)
		p.seed = seed
		s := newScript(t, p)
		s.rollBackMost(4)
		for _, n := range s.provider().nodes[1:] {
			n.kill()
			n.start()
		}
		s.runFor(30 * time.Second)
		require.Nil(t, s.violation)
	}
}

// rollBackMost stops every node. The keeper alone has the newest blocks, and the old ones are on disks from before the others stopped.
func (s script) rollBackMost(stale int) (keeper *node, old []*node) {
	c := s.provider()
	keeper, old, laggards := c.nodes[0], c.nodes[1:1+stale], c.nodes[1+stale:]
	images := backUp(old)
	s.grow(c, 10)
	for _, n := range laggards {
		n.kill()
	}
	s.grow(c, 5)
	s.await("the keeper has the blocks", func() bool { return keeper.saved >= c.height() })
	keeper.kill()
	for _, n := range old {
		n.replaceDisk(images[n])
	}
	return keeper, old
}

func restoreMost(t *testing.T, p plan, stale int) {
	s := newScript(t, p)
	c := s.provider()
	keeper, old := s.rollBackMost(stale)
	for range 2 {
		for _, n := range c.nodes[1:] {
			n.kill()
			n.start()
		}
		s.pass(30 * time.Second)
	}
	for _, n := range old {
		require.True(t, n.knowsLoss())
	}
	keeper.start()
	s.recovers()
	for _, n := range old {
		s.await("it has made up for the loss", func() bool { return !n.knowsLoss() })
	}
}

func TestANetworkThatIsCopiedWholeWaitsUntilAThirdConsents(t *testing.T) {
	t.Parallel()
	for validators, third := range map[int]int{1: 1, 4: 2} {
		s := newScript(t, calmPlan(validators, 0))
		c := s.provider()
		for _, n := range c.nodes {
			n.replaceDisk(n.restored(n.disk, false))
		}
		for _, n := range c.nodes {
			n.start()
		}
		for _, n := range c.nodes[:third] {
			s.pass(time.Second)
			height := c.height()
			s.pass(5 * time.Second)
			require.Equal(t, height, c.height())
			n.kill()
			require.NoError(t, signer.Consent(n.disk, false))
			n.start()
		}
		s.grow(c, 5)
		for _, n := range c.nodes {
			s.await("it has got over the copying", func() bool { return !n.knowsLoss() })
		}
	}
}

func TestAWipedFounderDoesNotTakeItselfForAQuorum(t *testing.T) {
	t.Parallel()
	for name, apart := range map[string]time.Duration{"among its peers": 0, "cut off at first": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			p := calmPlan(4, 0)
			p.validators[0].delegated = 100 * ownStake
			s := newScript(t, p)
			c := s.provider()
			founder := c.nodes[0]
			change := provider.StakeChange{Validator: founder.validator.name, Amount: p.validators[0].delegated}
			require.True(t, founder.take(s.sign(c, users[0], "", chain.Minute, provider.Undelegate.With(change))))
			s.grow(c, 6)
			require.EqualValues(t, 4*ownStake, c.signersOf(c.height()).Power())
			rejoin := s.isolate(founder)
			founder.wipe()
			s.pass(apart)
			require.False(t, founder.process.engine.CaughtUp())
			rejoin()
			s.recovers()
		})
	}
}
