package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/recovery"
	"harbor/internal/node"
)

func TestOnlyAProblemThatMayPassIsWaitedOut(t *testing.T) {
	incompatible := Node{Report: &Report{Problem: node.IncompatiblePeers + ": 3"}}
	for name, test := range map[string]struct {
		Status
		says    string
		lasting bool
	}{
		"incompatible peers":      {Status{Nodes: []Node{incompatible}}, node.IncompatiblePeers, false},
		"another behind them":     {Status{Nodes: []Node{incompatible, {Report: &Report{Problem: "WRONG CLOCK"}}}}, "WRONG CLOCK", true},
		"one that quotes them":    {Status{Nodes: []Node{{Report: &Report{Problem: "stuck in " + node.IncompatiblePeers}}}}, "stuck", true},
		"a peer yet to restart":   {Status{Nodes: []Node{{Report: &Report{Problem: recovery.UnsureDisks + "; west"}}}}, "west", false},
		"a node that never runs":  {Status{Nodes: []Node{{Failing: true, LastCrash: "no such file"}}}, "no such file", false},
		"a provider that is mute": {Status{Unread: "pruned"}, "CANNOT BE READ", false},
	} {
		require.ErrorContains(t, test.Problem(), test.says, name)
		require.Equal(t, test.lasting, test.NeedsOperator(), name)
		require.NotContains(t, statusLine(&test.Status), "are at work", name)
	}
	require.NoError(t, (&Status{Nodes: []Node{{Failing: true, Retired: true}}}).Problem())
}

func TestASilentNodeMissesBlocksFromWhenItsValidatorGetsASeat(t *testing.T) {
	start, genesis := time.Now(), new(chain.Genesis)
	d := drift{last: &Report{DowntimeWindow: 1000, BlockInterval: chain.Second}, heardAt: start, seatedAt: start.Add(time.Hour)}
	now := d.seatedAt.Add(time.Minute)
	require.EqualValues(t, 60, d.estimate(genesis, now).Missed)
	d.heardAt = now
	require.False(t, d.estimate(genesis, now).drifting(), "the ledger has yet to apply the seat")
}
