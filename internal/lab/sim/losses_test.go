package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/knownbug"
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
		require.Contains(t, status.Problem, "lost its data")
	}
	keeper.start()
	s.recovers()
	for _, n := range wiped {
		s.await("it has made up for the loss", func() bool { return !n.knowsLoss })
	}
}

func TestTwoRestoredBackupsOfFourWaitForTheValidatorThatHasTheBlocks(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	keeper, restored, laggard := c.nodes[0], c.nodes[1:3], c.nodes[3]
	rejoin, backups := s.isolate(laggard), backUp(restored)
	s.grow(c, 5)
	keeper.kill()
	for _, n := range restored {
		n.replaceDisk(backups[n])
		n.start()
	}
	rejoin()
	s.runFor(30 * time.Second)
	knownbug.Expect(t, "two-restored-backups-fork", func(t require.TestingT) { require.Nil(t, s.violation) })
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
