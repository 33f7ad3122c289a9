package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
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

func TestAPeerFromBeforeVersionFourOfTheRulesIsRefused(t *testing.T) {
	c := newCluster(t, 4)
	c.isolate(c.members[0])
	c.loses = func(l letter, _ *wire.Message) bool { return l.to == 4 }
	m, _ := c.startWiped(keyOf(0), c.members[1:4]...)
	for from := 1; from < 4; from++ {
		status := &wire.Status{Position: chain.Position{Height: 9}, Final: 8, Rules: chain.FairRules}
		require.ErrorContains(t, m.hear(from, &wire.Message{Status: status}), "0.3.0")
	}
	require.Zero(t, m.NetworkHeight(), "what they said counts for nothing")
}

func TestALeaderCannotKeepALedgerOnRulesWithoutFairTurns(t *testing.T) {
	c := newClusterOn(t, chain.AssetRules)
	// The clinger never hears that anybody has newer rules, and so offers none.
	clings := func(int) bool { return true }
	c.loses = func(l letter, m *wire.Message) bool { return m.Status != nil && clings(l.to) }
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
