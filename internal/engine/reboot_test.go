package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
	"harbor/internal/storage/disk/memdisk"
)

func (c *cluster) rebootAll(meanwhile func()) {
	c.restartAll(func() {
		meanwhile()
		for _, m := range c.members {
			require.NoError(c.t, signer.Doubt(m.disk))
		}
	})
}

func TestRebootedValidatorsCloseNoLedgerWhileAnAbsentOneMayHoldLaterBlocks(t *testing.T) {
	c := newCluster(t, 4)
	last := c.members[0].Head().Hash
	c.rebootAll(func() { c.retired = true })
	present, absent := c.members[:3], c.members[3]
	for _, m := range present {
		c.unlink(m, absent)
	}
	require.Equal(t, map[chain.Hash]int{last: 0}, c.closers(present...))
	require.Contains(t, present[0].Status().Problem, "(v3); if this disk was not rolled back")
	require.Contains(t, present[0].Status().Problem, "`harbor signer moved`", "a remote signer refuses the other command")

	for _, m := range present {
		c.link(m, absent)
	}
	require.Equal(t, map[chain.Hash]int{last: 4}, c.closers(c.members...))
}

func TestRebootedValidatorsAbandonABlockThatOneSignerHasPassed(t *testing.T) {
	c := newCluster(t, 4)
	lock := c.untilLocked()
	c.loseVotedBlocks(c.members)
	c.rebootAll(func() {
		require.NoError(t, signer.Import(c.members[3].disk, &signer.Memory{Position: chain.Position{Height: lock.Height + 1}}))
	})
	c.pass(time.Minute)
	problem := c.members[0].Status().Problem
	c.restartAll(func() {
		for _, m := range c.members {
			require.NoError(t, signer.Abandon(m.disk, lock.Height))
		}
	})
	c.reach(lock.Height + 3)
	require.Contains(t, problem, "validator abandon")
}

// rollBackFounders returns a block that a peer holds, and the one that a founder has in its place once all of them have
// been rolled back. That peer dials after 3 s, or never.
func rollBackFounders(t *testing.T, founders int, isDialled bool) (saved, held chain.Hash) {
	return newCluster(t, founders).rollBackFounders(8, isDialled, func() {})
}

func (c *cluster) rollBackFounders(from uint64, isDialled bool, onBoot func()) (saved, held chain.Hash) {
	founders := len(c.members)
	var snapshots []*memdisk.Disk
	c.restartAll(func() {
		for _, m := range c.members {
			snapshots = append(snapshots, m.disk.Clone())
		}
	})
	founder, newcomer := c.members[0], c.start()
	c.link(founder, newcomer)
	c.reach(from)
	last := newcomer.Head()
	c.unlink(founder, newcomer)

	c.members = c.members[:founders]
	for i, m := range c.members {
		m.disk = snapshots[i]
	}
	c.rebootAll(func() {})
	founder, c.members = c.members[0], append(c.members, newcomer)
	onBoot()
	c.pass(3 * time.Second)
	if isDialled {
		for _, m := range c.members[:founders] {
			c.link(m, newcomer)
		}
	}
	c.until(func() bool { return founder.Head().Height >= last.Height })
	return last.Hash, must(founder.Blocks().Header(last.Height)).Header.Hash()
}

func TestARolledBackFounderWaitsToBeDialled(t *testing.T) {
	saved, held := rollBackFounders(t, 1, true)
	require.Equal(t, saved, held)
}

func TestFoundersThatAreAllRolledBackWaitToBeDialled(t *testing.T) {
	saved, held := rollBackFounders(t, 2, true)
	require.Equal(t, saved, held)
}

func TestARolledBackFounderSignsNothingWhileItFetchesALaterState(t *testing.T) {
	for name, late := range map[string]struct {
		span time.Duration
		is   func(*wire.Message) bool
	}{
		"header": {8 * time.Second, func(m *wire.Message) bool { return m.Block != nil }},
		"state":  {30 * time.Second, func(m *wire.Message) bool { return m.Chunk != nil || m.Block != nil && m.Block.Height < 10 }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			saved, held := c.rollBackFounders(30, true, func() {
				founder, until := c.members[0], c.now+late.span
				onDisk := founder.Blocks().Last()
				c.loses = func(_ letter, m *wire.Message) bool {
					require.True(t, c.now >= until || founder.Blocks().Last() == onDisk, "it has made a block of its own")
					return c.now < until && late.is(m)
				}
			})
			require.Equal(t, saved, held)
		})
	}
}

func TestARolledBackFounderThatNobodyCanReachDoesNotFork(t *testing.T) {
	saved, held := rollBackFounders(t, 1, false)
	knownbug.Expect(t, "founders-snapshot-forks", func(t require.TestingT) { require.Equal(t, saved, held) })
}

func TestALoneValidatorThatRebootsInAHaltCatchesUp(t *testing.T) {
	c, _ := newConsumerClusterOf(t, 1)
	c.pass(ledgertest.Settings().TrustPeriod.Std() + 5*time.Second)
	require.True(t, c.members[0].Status().Halted)
	c.rebootAll(func() {})
	c.pass(10 * time.Second)
	require.True(t, c.members[0].CaughtUp())
}
