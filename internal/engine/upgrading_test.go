package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/state"
)

// newClusterOn returns a cluster that has yet to launch its four validators.
func newClusterOn(t *testing.T, rules uint32) *cluster {
	return &cluster{t: t, origin: func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		genesis, tree := foundOn(t, 4, rules)
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, tree
	}}
}

// passAsOlder delivers a status with another version of the rules, and reports that the letter is dealt with.
func (c *cluster) passAsOlder(l letter, m *wire.Message, rules uint32) bool {
	m.Status.Rules = rules
	require.NoError(c.t, c.members[l.to].hear(l.from, m))
	return true
}

// newHalfUpgradedCluster returns four validators on version 3 of the rules. All but those with the first two keys
// pass for older programs, which read no roll call and no word of a loss.
func newHalfUpgradedCluster(t *testing.T) *cluster {
	c := newClusterOn(t, chain.FairRules)
	isOlder := func(index int) bool {
		return !slices.Contains([]chain.PublicKey{keyOf(0).Public(), keyOf(1).Public()}, c.members[index].keys[0])
	}
	c.loses = func(l letter, m *wire.Message) bool {
		return m.Status != nil && (isOlder(l.from) || isOlder(l.to)) && c.passAsOlder(l, m, chain.FairRules)
	}
	c.launch(4)
	return c
}

func TestAWipedValidatorThatIsCutFromAnOlderProgramSignsAgain(t *testing.T) {
	c := newHalfUpgradedCluster(t)
	c.isolate(c.members[0])
	m, recovered := c.startWiped(keyOf(0), c.members[1:3]...)
	c.until(func() bool { return *recovered && m.Status().Signing && m.CaughtUp() })
	require.EqualValues(t, chain.FairRules, m.Head().Rules)
}

func TestOldBlocksDoNotAnswerForAnOlderProgramThatIsAhead(t *testing.T) {
	c := newHalfUpgradedCluster(t)
	laggard, keeper := c.members[1], c.members[3]
	follower := c.start(ledgertest.SigningKey("standby"))
	c.link(follower, keeper)
	c.isolate(laggard)
	c.pass(10 * time.Second)
	c.isolate(follower)
	c.pass(10 * time.Second)
	require.Less(t, laggard.Head().Height+3, follower.Head().Height)
	require.Less(t, follower.Head().Height+3, keeper.Head().Height)

	// Two lose their disks, and the older program cannot know it. The keeper's signatures come from the follower.
	c.isolate(c.members[0])
	c.isolate(c.members[2])
	older := c.start(keyOf(2))
	m, _ := c.startWiped(keyOf(0), laggard, older)
	c.link(older, laggard)
	c.pass(time.Second)
	for _, each := range []*member{m, older, laggard} {
		c.link(each, follower)
	}
	last, end := follower.Head().Height, c.now+30*time.Second
	c.until(func() bool {
		require.False(t, m.Status().Signing || m.CaughtUp())
		return c.now > end
	})
	require.Equal(t, last, m.Head().Height)
}

func TestALeaderCannotKeepALedgerOnRulesWithoutFairTurns(t *testing.T) {
	c := newClusterOn(t, chain.AssetRules)
	// The clinger is told that nobody has newer rules, and so offers none.
	clings := func(int) bool { return true }
	c.loses = func(l letter, m *wire.Message) bool {
		return m.Status != nil && clings(l.to) && c.passAsOlder(l, m, chain.AssetRules)
	}
	c.launch(4)
	clinger := c.comingLeader()
	clings = func(index int) bool { return index == clinger.index }
	others := c.allBut(clinger)
	for i, index := range others {
		a, b := c.members[index], c.members[others[(i+1)%len(others)]]
		c.unlink(a, b)
		c.link(a, b)
	}
	c.requireBlock(4, 1, nil)
	c.until(func() bool { return clinger.Head().Rules >= chain.FairRules })
}
