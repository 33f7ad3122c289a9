package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

func TestAFollowerReadsARetiredLedgerWhoseValidatorsHaveAllHadNewDisks(t *testing.T) {
	c, _ := newHaltedCluster(t)
	c.retired = true
	last, validators := c.members[0].Head().Height, slices.Clone(c.members)
	for i, old := range validators {
		c.isolate(old)
		m, recovered := c.startWiped(keyOf(i), slices.Delete(slices.Clone(validators), i, i+1)...)
		c.until(recovered)
		require.Equal(t, last, m.Head().Height)
		validators[i] = m
	}
	follower := c.start()
	c.link(follower, validators[0])
	c.until(follower.CaughtUp)
	require.Equal(t, last, follower.Head().Height)
}

func TestALossOutlastsAHaltAtAHeightThatHasVotes(t *testing.T) {
	for name, lost := range map[string]chain.Kind{"for a block": chain.KindCommit, "to skip": chain.KindSkip} {
		t.Run(name, func(t *testing.T) {
			c := haltWithout(t, lost)
			c.isolate(c.members[0])
			m, recovered := c.startWiped(keyOf(0), c.members[1:]...)
			c.pass(10 * time.Second)
			require.Equal(t, c.members[1].Head().Height, m.Head().Height)
			require.False(t, recovered())
		})
	}
}

// haltWithout returns a consumer that has halted while all votes of one kind are lost.
func haltWithout(t *testing.T, lost chain.Kind) *cluster {
	c, _ := newConsumerCluster(t)
	c.loses = func(_ letter, m *wire.Message) bool {
		return m.Vote != nil && m.Vote.Vote.Kind == lost || m.Proposal != nil && lost == chain.KindSkip
	}
	c.until(func() bool { return c.members[0].Status().Halted })
	c.pass(15 * time.Second)
	return c
}

func TestAStandbyGetsOverALossInAHaltUnlessABlockMayBeFinal(t *testing.T) {
	for name, lost := range map[string]chain.Kind{"a skip": chain.KindSkip, "later rounds": chain.KindPrepare, "locks": chain.KindCommit} {
		t.Run(name, func(t *testing.T) {
			c := haltWithout(t, lost)
			m, recovered := c.startWiped(ledgertest.SigningKey("standby"), c.members...)
			require.Empty(t, m.Status().Problem)
			c.pass(10 * time.Second)
			require.Equal(t, c.members[0].Head().Height, m.Head().Height)
			require.Equal(t, lost != chain.KindCommit, recovered())
			if problem := m.Status().Problem; recovered() {
				require.Empty(t, problem)
			} else {
				require.Contains(t, problem, "is lost or is a copy")
				require.NotContains(t, problem, "harbor validator moved")
			}
		})
	}
}

func TestValidatorsLoseTheirDataInTurnDuringAHaltThatLeftVotes(t *testing.T) {
	for _, lost := range []chain.Kind{chain.KindSkip, chain.KindCommit} {
		c := haltWithout(t, lost)
		validators, halted := slices.Clone(c.members), c.members[0].Head().Height
		for i, old := range validators[:3] {
			c.isolate(old)
			validators[i], _ = c.startWithoutData(old, slices.Delete(slices.Clone(validators), i, i+1)...)
			c.pass(10 * time.Second)
		}
		c.loses = nil
		c.until(func() bool {
			return !slices.ContainsFunc(validators, func(m *member) bool { return !m.Status().Signing })
		})
		if lost == chain.KindCommit {
			c.until(func() bool { return validators[0].Head().Height > halted })
		}
	}
}

func TestValidatorsGetNewDisksInTurnDuringAHaltWhoseVotesAreInEarlierRounds(t *testing.T) {
	c := haltWithout(t, chain.KindPrepare)
	require.True(t, c.members[1].signer.Status().Voted)
	c.loses = nil
	validators := slices.Clone(c.members)
	for i, old := range validators {
		c.isolate(old)
		m, recovered := c.startWiped(keyOf(i), slices.Delete(slices.Clone(validators), i, i+1)...)
		c.until(recovered)
		validators[i] = m
	}
}

// wipeInTurn gives three validators of four new disks, ten seconds apart. afterFirst runs once the first has started.
func wipeInTurn(c *cluster, afterFirst func()) (recovered []func() bool) {
	validators := slices.Clone(c.members)
	for i, old := range validators[:3] {
		c.isolate(old)
		m, done := c.startWiped(keyOf(i), slices.Delete(slices.Clone(validators), i, i+1)...)
		if i == 0 {
			afterFirst()
		}
		c.pass(10 * time.Second)
		validators[i], recovered = m, append(recovered, done)
	}
	return recovered
}

func TestValidatorsGetNewDisksInTurnDuringAHaltThatLeftVotes(t *testing.T) {
	for _, lost := range []chain.Kind{chain.KindSkip, chain.KindPrepare, chain.KindCommit} {
		c := haltWithout(t, lost)
		for i, recovered := range wipeInTurn(c, func() { c.loses = nil }) {
			require.True(t, recovered(), "validator %d, after every %v was lost", i, lost)
		}
	}
}

// Statuses still get through, so the first new disk might learn enough from the other three.
func TestValidatorsGetNewDisksInTurnWhileOnlyVotesAreLost(t *testing.T) {
	c := haltWithout(t, chain.KindSkip)
	all := wipeInTurn(c, func() {})
	c.loses = nil
	c.pass(20 * time.Second)
	knownbug.Expect(t, "new-disks-in-a-halt-with-votes", func(t require.TestingT) {
		require.True(t, slices.ContainsFunc(all, func(recovered func() bool) bool { return recovered() }), "three of four are under R4, so R5 lets nobody sign")
	})
}

func TestAStandbyGetsOverALossInAHaltThatLeftLocksOnceVotesArrive(t *testing.T) {
	for down := range 2 {
		c := haltWithout(t, chain.KindCommit)
		validators, halted := slices.Clone(c.members[down:]), c.members[0].Head().Height
		for _, m := range c.members[:down] {
			c.isolate(m)
		}
		m, recovered := c.startWiped(ledgertest.SigningKey("standby"), validators...)
		c.pass(10 * time.Second)
		require.False(t, recovered())
		c.loses = nil
		c.until(recovered)
		require.Equal(t, halted+1, m.Head().Height, "the locked block is final")
	}
}

// moveAfterFailover gives a validator of a halted ledger a new disk, once another has failed over to a new key.
func moveAfterFailover(t *testing.T, c *cluster, keepsRecord bool) (m *member, recovered func() bool) {
	stayers := slices.Clone(c.members[2:])
	c.isolate(c.members[0])
	failedOver := c.start(ledgertest.SigningKey("failover"))
	for _, m := range c.members[1:4] {
		c.link(failedOver, m)
	}
	c.pass(10 * time.Second)
	c.isolate(c.members[1])
	if keepsRecord {
		m, recovered = c.startWithoutData(c.members[1], append(stayers, failedOver)...)
	} else {
		m, recovered = c.startWiped(keyOf(1), append(stayers, failedOver)...)
	}
	c.pass(20 * time.Second)
	require.Equal(t, stayers[0].Head().Height, m.Head().Height)
	return m, recovered
}

func TestAValidatorThatMovesWithOnlyItsRecordSignsAndClosesAfterAnotherHasFailedOver(t *testing.T) {
	c, _ := newHaltedCluster(t)
	m, _ := moveAfterFailover(t, c, true)
	require.True(t, m.Status().Signing)
	c.retired = true
	require.NotEmpty(t, closingsOf(m))
}

func TestAValidatorGetsANewDiskInAHaltAfterAnotherHasFailedOver(t *testing.T) {
	c, _ := newHaltedCluster(t)
	m, recovered := moveAfterFailover(t, c, false)
	halted := m.Head().NextProviderHeight
	learn := func(newest *light.Checkpoint) bool {
		m.LearnHeirs(newest)
		c.pass(20 * time.Second)
		return recovered()
	}
	require.False(t, learn(c.failoverAt(halted, c.set.Members()[0].Operator)), "a key from before the halted set may be a thief's")
	require.False(t, learn(c.failoverAt(halted+1, chain.Address{1})), "another operator has only taken the name")
	require.True(t, learn(c.failoverAt(halted+1, c.set.Members()[0].Operator)))
	require.True(t, m.Status().Signing)
}

// failoverAt returns a checkpoint in which the first validator has the key that moveAfterFailover gives it.
func (c *cluster) failoverAt(providerHeight uint64, operator chain.Address) *light.Checkpoint {
	members := slices.Clone(c.set.Members())
	members[0].Key, members[0].Operator = ledgertest.SigningKey("failover").Public(), operator
	return &light.Checkpoint{Network: c.genesis.Network, ProviderHeight: providerHeight, Set: must(chain.NewSet(members))}
}

// The two lost records and one faulty validator may have committed a block that nobody else saw. Only a vote can end such a ledger.
func TestAValidatorThatHasLostItsRecordDoesNotCloseALedgerAfterAnotherHasFailedOver(t *testing.T) {
	c, _ := newHaltedCluster(t)
	m, _ := moveAfterFailover(t, c, false)
	c.retired = true
	m.LearnHeirs(c.failoverAt(m.Head().NextProviderHeight+1, c.set.Members()[0].Operator))
	c.pass(10 * time.Second)
	stayer := c.members[2]
	stayer.CloseLedger()
	stayer.settle()
	require.NotEmpty(t, stayer.Closings())
	m.CloseLedger()
	m.settle()
	require.Empty(t, m.Closings())
}
