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

// newHalfUpgradedCluster returns four validators on version 3 of the rules. All but those with the first two keys
// pass for older programs, which read no roll call and no word of a loss.
func newHalfUpgradedCluster(t *testing.T) *cluster {
	c := &cluster{t: t, origin: func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		genesis, tree := foundOn(t, 4, chain.FairRules)
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, tree
	}}
	isOlder := func(index int) bool {
		return !slices.Contains([]chain.PublicKey{keyOf(0).Public(), keyOf(1).Public()}, c.members[index].keys[0])
	}
	c.loses = func(l letter, m *wire.Message) bool {
		if m.Status == nil || !isOlder(l.from) && !isOlder(l.to) {
			return false
		}
		m.Status.Rules = chain.FairRules
		require.NoError(t, c.members[l.to].hear(l.from, m))
		return true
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
