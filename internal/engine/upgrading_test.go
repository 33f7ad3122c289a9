package engine_test

import (
	"testing"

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
