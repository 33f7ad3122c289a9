package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

type toiling struct {
	Work    uint64
	Padding []byte
}

var toilFor = app.NewOperation("toil", func(c *app.Context, t toiling) error { c.Spend(t.Work); return nil })

// turnsOf offers a module's ledger far more than it can take for some turns, and returns the work of each in thousands.
func turnsOf(l *ledgertest.Ledger, n *ledgertest.Network, turns, padding int) (work []int) {
	for range turns {
		for range 450 {
			l.Send("alice", toilFor.With(toiling{app.TxWork, make([]byte, padding)}))
		}
		n.Step()
		work = append(work, len(l.Last().Body.Txs)*app.TxWork/1000)
		l.Restart()
	}
	return work
}

func TestAModulesRoomForWorkDoublesEachTurnIfItsBytesAllow(t *testing.T) {
	for name, test := range map[string]struct {
		rules   uint32
		padding int
		want    []int
	}{
		"old rules":    {chain.GuardedRules, 2000, []int{300, 300, 300, 300}},
		"enough bytes": {chain.WideRules, 2000, []int{300, 600, 1200, 1200}},
		// The window of bytes could not bound the time of these.
		"too few bytes": {chain.WideRules, 1700, []int{300, 300, 300, 300}},
	} {
		n, l := foundModule(t, test.rules, app.Application{Operations: []app.AnyOperation{toilFor}})
		require.Equal(t, test.want, turnsOf(l, n, 4, test.padding), name)
		l.Replay(func(uint64) bool { return false })
	}
}

func TestAModulesRoomForWorkHalvesInEachIdleTurn(t *testing.T) {
	for idle, want := range []int{1200, 600, 300, 300} {
		n, l := foundModule(t, chain.WideRules, app.Application{Operations: []app.AnyOperation{toilFor}})
		// The third turn takes all that is left of these.
		for range (300 + 600 + 1200) * 1000 / app.TxWork {
			l.Send("alice", toilFor.With(toiling{app.TxWork, make([]byte, 2000)}))
		}
		for range 3 + idle {
			n.Step()
		}
		require.Equal(t, []int{want}, turnsOf(l, n, 1, 2000), "after %d idle turns", idle)
	}
}
