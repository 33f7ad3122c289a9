package ledger_test

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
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

func newGuardedPair(t *testing.T, application *app.Application) (*pair, *ledger.Quarantine) {
	quarantine := &ledger.Quarantine{IDs: map[chain.TxID]bool{}}
	p := newWatchedPair(t, application, &ledger.Watch{Quarantine: quarantine})
	quarantine.Clock = func() chain.Time { return p.now }
	return p, quarantine
}

func TestAQuarantinedTransactionRunsOnlyInACertifiedBlock(t *testing.T) {
	p, quarantine := newGuardedPair(t, payments.Application)
	tx, other := p.pay(alice, bob.Address(), 1), p.pay(alice, bob.Address(), 2)
	certified := p.build(tx, other)
	certified.Discard()

	quarantine.IDs[tx.ID] = true
	_, err := p.admit(tx)
	require.ErrorIs(t, err, ledger.ErrOperation)
	require.Equal(t, [][]byte{other.Raw}, p.build(tx, other).Body.Txs)
	_, err = p.voter.Execute(certified.Block)
	require.NoError(t, err)
}

func TestANodeWhoseHeadIsOldVotesForAQuarantinedTransactionButDoesNotAdmitIt(t *testing.T) {
	p, quarantine := newGuardedPair(t, payments.Application)
	tx := p.pay(alice, bob.Address(), 1)
	quarantine.IDs[tx.ID] = true
	quarantine.Clock = func() chain.Time { return tx.Guard.Expiry.Add(2 * chain.Minute) }
	_, err := p.admit(tx)
	require.ErrorIs(t, err, ledger.ErrOperation)
	require.Len(t, p.build(tx).Body.Txs, 1)
}

// checksMade counts the calls of tallied.Check.
var checksMade int

type tallied struct{}

func (tallied) Check() error { checksMade++; return nil }

func TestNoCheckRunsForATransactionWhoseEnvelopeIsRefused(t *testing.T) {
	operation := app.NewOperation("tally", func(*app.Context, tallied) error { return nil })
	p := newPairOf(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{operation}})
	for want, spoil := range map[error]func(*chain.TxBody){
		ledger.ErrExpired:      func(b *chain.TxBody) { b.Guard.Expiry = p.genesis.Time },
		ledger.ErrExpiryTooFar: func(b *chain.TxBody) { b.Guard.Expiry = b.Guard.Expiry.Add(chain.MaxTxLifetime) },
		ledger.ErrWrongLedger:  func(b *chain.TxBody) { b.Ledger++ },
		ledger.ErrFeeTooLow:    func(b *chain.TxBody) { b.MaxFee = 0 },
	} {
		tx := p.pay(alice, bob.Address(), 1, spoil, func(b *chain.TxBody) { b.Operations[0] = operation.With(tallied{}) })
		checksMade = 0
		_, err := p.admit(tx)
		require.ErrorIs(t, err, want)
		require.Zero(t, checksMade, "at entry: %v", want)
		built := p.build(tx)
		built.Discard()
		require.Empty(t, built.Body.Txs)
		require.Zero(t, checksMade, "in a block: %v", want)
	}
}

// dive takes so many KiB of stack, and a little more.
//
//go:noinline
func dive(depth uint64) byte {
	var frame [1024]byte
	if frame[depth%1024] = 1; depth == 0 {
		return 0
	}
	return dive(depth-1) + frame[depth/2%1024]
}

func TestACertifiedBlockHasMoreStackThanAVote(t *testing.T) {
	const inChild = "HARBOR_TEST_DIVE"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		// A collection would shrink the stacks.
		child.Env = append(os.Environ(), inChild+"=1", "GOGC=off")
		report, _ := child.CombinedOutput()
		require.Regexp(t, "(?s)replayed.*stack overflow", string(report))
		return
	}
	operation := app.NewOperation("dive", func(_ *app.Context, depth uint64) error { dive(depth); return nil })
	p, _ := newGuardedPair(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{operation}})
	tx := p.sign(alice, operation.With(1200))
	var certified *ledger.Executed
	var quorum sync.WaitGroup
	quorum.Go(func() { certified = p.build(tx) })
	quorum.Wait()
	certified.Discard()

	debug.SetMaxStack(1 << 20)
	_, err := p.voter.Execute(certified.Block)
	require.NoError(t, err)
	fmt.Println("replayed")
	p.build(tx)
}

func TestOnlyATransactionOutsideACertifiedBlockIsASuspect(t *testing.T) {
	var suspects []chain.TxID
	look := app.NewOperation("look", func(*app.Context, struct{}) error { suspects = ledger.Suspects(); return nil })
	p := newPairOf(t, &app.Application{Version: 1, Operations: []app.AnyOperation{look}})
	tx := p.pay(alice, bob.Address(), 1, func(b *chain.TxBody) { b.Operations = []chain.Operation{look.With(struct{}{})} })
	var built *ledger.Executed
	// The engine runs everything under a call of the storage code, which is no wait for the disk.
	require.NoError(t, state.Caught(func() { built = p.build(tx) }))
	require.Contains(t, suspects, tx.ID)
	_, err := p.voter.Execute(built.Block)
	require.NoError(t, err)
	require.NotContains(t, suspects, tx.ID)
}
