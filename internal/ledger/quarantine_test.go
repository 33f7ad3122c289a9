package ledger_test

import (
	"math"
	"os"
	"os/exec"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger"
)

func descend(depth uint64) {
	if depth == math.MaxUint64 {
		panic("no stack is that deep")
	}
	descend(depth + 1)
}

// A maze recurses without end in the piece of code that it names.
type maze string

func (m maze) enter(piece maze) {
	if m == piece {
		descend(0)
	}
}

func (m maze) Check() error { m.enter("check"); return nil }

var explore = app.NewOperation("explore", func(_ *app.Context, m maze) error { m.enter("handler"); return nil })

func TestTheReportOfAStackOverflowNamesItsTransaction(t *testing.T) {
	const inChild = "HARBOR_TEST_MAZE"
	id := chain.TxID{0: 1, 15: 0xff, 24: 0x80}
	crashes := map[string]func(*pair, func(maze) *chain.Tx){
		"handler":          func(p *pair, tx func(maze) *chain.Tx) { p.build(p.sign(alice, explore.With("out")), tx("handler")) },
		"check in a block": func(p *pair, tx func(maze) *chain.Tx) { p.build(tx("check"), p.sign(alice, explore.With("out"))) },
		"check at entry":   func(p *pair, tx func(maze) *chain.Tx) { _, _ = p.admit(tx("check")) },
		"elsewhere":        func(*pair, func(maze) *chain.Tx) { descend(0) },
	}
	if crash := crashes[os.Getenv(inChild)]; crash != nil {
		debug.SetMaxStack(1 << 20)
		require.NoError(t, debug.SetCrashOutput(os.Stdout, debug.CrashOptions{}))
		p := newPairOf(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{explore}})
		crash(p, func(m maze) *chain.Tx {
			tx := p.sign(alice, explore.With(m))
			tx.ID = id
			return tx
		})
		return
	}
	for name := range crashes {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"="+name)
		report, _ := child.Output()
		require.Contains(t, string(report), "descend", name)
		culprit, found := ledger.Culprit(string(report))
		require.Equal(t, name != "elsewhere", found, "%s: %s", name, report)
		require.True(t, !found || culprit == id, name)
	}
}

func TestAQuarantinedTransactionRunsOnlyInACertifiedBlock(t *testing.T) {
	var quarantined chain.TxID
	p := newWatchedPair(t, payments.Application, &ledger.Watch{IsQuarantined: func(id chain.TxID) bool { return id == quarantined }})
	tx, other := p.pay(alice, bob.Address(), 1), p.pay(alice, bob.Address(), 2)
	certified := p.build(tx, other)
	certified.Discard()

	quarantined = tx.ID
	_, err := p.admit(tx)
	require.ErrorIs(t, err, ledger.ErrOperation)
	require.Equal(t, [][]byte{other.Raw}, p.build(tx, other).Body.Txs)
	_, err = p.voter.Execute(certified.Block)
	require.NoError(t, err)
}
