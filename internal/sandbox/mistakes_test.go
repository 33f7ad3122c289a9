package sandbox

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/testdata/sampler"
	"harbor/internal/storage/state"
)

const succeeds, isRefused, overruns, panics = "", "refused", "too_much_work", "application_panic"

var mistakes = [][2]string{
	{"loop", overruns}, {"sleep", overruns}, {"recursion", panics}, {"huge", panics}, {"leak", panics}, {"deadlock", panics},
	{"file", panics}, {"exit", panics}, {"scribble", overruns},
	{"loop-in-check", isRefused}, {"loop-in-hint", succeeds}, {"loop-in-spending", succeeds},
	{"depth", succeeds}, {"collect", overruns}, {"map", succeeds}, {"clock", succeeds}, {"random", succeeds},
	{"global", succeeds}, {"goroutines", succeeds}, {"nan", succeeds},
}

func slip(name string) chain.Operation { return sampler.Slip.With(sampler.Mistake{Name: name}) }

// record makes each mistake in a block among other transactions. It returns every call's fuel and every block's hash.
func record(t *testing.T, m *Module, betweenBlocks func(*ledgertest.Ledger)) (lines []string) {
	// The calls are compared in their order.
	withCores(t, 1)
	n, l := found(t, m.Observed(func(call Usage) { lines = append(lines, fmt.Sprint(call)) }))
	r := newTraffic()
	for _, mistake := range mistakes {
		betweenBlocks(l)
		sent, next := l.Send("alice", slip(mistake[0])), l.Send("bob", slip("global"))
		for range 10 {
			l.Send(r.sender(), r.operation())
		}
		if n.Step(); sent.Height == 0 {
			sent.Failure = isRefused
		}
		require.Equal(t, mistake[1], sent.Failure, mistake[0])
		require.True(t, sent.Height == 0 || sent.Events[0].Kind == chain.EventFee, "%s pays", mistake[0])
		require.EqualValues(t, 1, next.Events[len(next.Events)-1].Amount, "the transaction after %s starts afresh", mistake[0])
		lines = append(lines, l.Head().Hash.String())
	}
	return lines
}

const digestLine = "the digest of fuel and blocks is %x"

func digestOf(lines []string) [32]byte { return sha256.Sum256(fmt.Append(nil, lines)) }

func TestAMistakeFailsOnlyItsOwnTransactionAndAlikeOnBothEngines(t *testing.T) {
	// Only one of the two nodes also answers queries, which must leave no trace.
	busy := record(t, compiled(t), func(l *ledgertest.Ledger) {
		for _, name := range []string{"global", "random", "huge"} {
			l.Read(app.Namespace, func(v *app.View) {
				_, err := compiled(t).Application.Query("slip").AnswerJSON(v, fmt.Appendf(nil, `{"Name": %q}`, name))
				require.Equal(t, name == "huge", err != nil)
			})
		}
	})
	require.Equal(t, record(t, interpreted(t), func(*ledgertest.Ledger) {}), busy)
	t.Logf(digestLine, digestOf(busy))
}

// try runs operations as a transaction does.
func try(t *testing.T, store app.Store, operations ...chain.Operation) (work uint64, err error) {
	a := compiled(t).Application
	var steps []app.Step
	for _, operation := range operations {
		step, err := a.Operation(operation.Kind).Decode(operation.Body)
		require.NoError(t, err)
		steps = append(steps, step)
	}
	run := app.NewRun(store)
	c := run.Context(app.Namespace, app.Moment{Domain: chain.Domain{Ledger: 1}, Rules: chain.NewestRules})
	return run.Try(app.TxWork, func() error {
		app.ChargeDecoding(c, steps)
		return steps[0].Apply(c)
	})
}

func TestAFailureSaysWhyAndWhere(t *testing.T) {
	for name, words := range map[string][2]string{
		"loop": {"it ran out of fuel", "Mistake.make"}, "recursion": {"nested too deeply", "sampler.deeper"},
		"huge": {"out of memory", "runtime."}, "file": {"open sandbox.go", "sampler/mistakes.go:"},
	} {
		_, err := try(t, state.New().Draft(), slip(name))
		require.ErrorContains(t, err, words[0])
		require.Contains(t, app.PanicStack(err), words[1])
	}
	_, err := compiled(t).Application.Operation("slip").Decode(slip("panic-in-check").Body)
	require.ErrorIs(t, err, app.ErrPanic, "though a check has little fuel for writing out a stack")
	require.ErrorContains(t, err, "as asked")
}

func TestATransactionPaysForEveryCheckAndHintThoughItsFirstOperationFails(t *testing.T) {
	work, err := try(t, state.New().Draft(), slip("exit"), slip("loop-in-hint"), slip("loop-in-hint"))
	require.ErrorIs(t, err, app.ErrPanic)
	require.InDelta(t, 2*CheckWork+130, work, 25)
	work, _ = try(t, state.New().Draft(), slip("loop"))
	require.EqualValues(t, app.TxWork, work)

	n, l := found(t, compiled(t).Application)
	few, many := l.Send("alice", slices.Repeat([]chain.Operation{slip("loop-in-hint")}, 4)...), l.Send("alice", slices.Repeat([]chain.Operation{slip("loop-in-hint")}, 5)...)
	// This operation fits a transaction by itself, but not beside the fuel of three such hints.
	dear := sampler.Slip.With(sampler.Mistake{Name: "raw", Call: abi.Spend, A: abi.Bytes(&abi.Order{Amount: app.TxWork - 3*CheckWork})})
	alone, beside := l.Send("alice", slip("global"), slip("global"), slip("global"), dear), l.Send("alice", slip("loop-in-hint"), slip("loop-in-hint"), slip("loop-in-hint"), dear)
	n.Step()
	for sent, failure := range map[*ledgertest.Sent]string{few: succeeds, alone: succeeds, beside: overruns} {
		require.NotZero(t, sent.Height)
		require.Equal(t, failure, sent.Failure)
		require.Equal(t, chain.EventFee, sent.Events[0].Kind)
	}
	require.Zero(t, many.Height, "checks that take over half of a transaction's work keep it out")

	step, err := compiled(t).Application.Operation("slip").Decode(slip("loop-in-spending").Body)
	require.NoError(t, err)
	require.Zero(t, step.Spends(app.NewUnmeteredView(emptyState{}, app.Namespace, app.Moment{})))
}

func TestNoCallOfAModuleMakesFundsLeavesItsNamespaceOrStopsTheNode(t *testing.T) {
	r, draft, rich := newTraffic(), state.New().Draft(), chain.Address{1}
	require.NoError(t, app.Fund(draft, rich, 1000))
	argument := func() []byte {
		account := func() chain.Address {
			return pick(r, rich, rich, chain.Address{}, chain.Address{2}, chain.Abroad, chain.CreditPool)
		}
		order := abi.Order{From: account(), To: account(), Asset: pick[chain.Asset](r, 0, 1, 1<<32-1), Ledger: pick[chain.LedgerID](r, 1, 2), Amount: pick[uint64](r, 0, 1, 1<<63, 1<<64-1)}
		return pick(r, abi.Bytes(&order), abi.Bytes(&order), abi.Bytes(&order), nil, []byte("b/supply"), []byte{0xff}, make([]byte, 191), make([]byte, 5000))
	}
	for range 4000 {
		call := pick(r, abi.Output, abi.Spend, abi.Get, abi.Set, abi.Set) + abi.Call(r.IntN(14))
		// Anything but a failure of the transaction would panic.
		_, _ = try(t, draft, sampler.Slip.With(sampler.Mistake{Name: "raw", Call: call, A: argument(), B: argument(), C: argument()}))
	}
	_, err := try(t, draft, sampler.Slip.With(sampler.Mistake{Name: "raw", Call: abi.Set, A: []byte("b/supply"), B: []byte{99}}))
	require.NoError(t, err)
	v, held := app.NewUnmeteredView(draft, app.Namespace, app.Moment{}), uint64(0)
	for _, amount := range v.Balances(chain.Address{}) {
		held += amount
	}
	require.Equal(t, v.Supply(), held)
	require.Less(t, held, uint64(1000))
	_, isConfined := draft.Get([]byte(app.Namespace + "b/supply"))
	require.True(t, isConfined)

	_, err = compiled(t).Application.Query("slip").AnswerJSON(v, fmt.Appendf(nil, `{"Name": "raw", "Call": %d}`, abi.Set))
	require.Equal(t, errMisuse, err, "a query cannot write")
}

type diskFault struct{ error }

func (diskFault) NodeFault() {}

type brokenStore struct {
	app.Store
	cause any
}

func (s brokenStore) Get([]byte) ([]byte, bool) { panic(s.cause) }

func TestAFailedReadIsNoFailedTransaction(t *testing.T) {
	compiled(t)
	fault, read := diskFault{errors.New("a bad sector")}, sampler.Do.With(sampler.Act{Name: "survey"})
	require.PanicsWithValue(t, fault, func() { _, _ = try(t, brokenStore{cause: fault}, read) })
	require.ErrorContains(t, app.CatchSandboxFault(func() { _, _ = try(t, brokenStore{cause: "a bug in the store"}, read) }), "a bug in the store")
}

func TestANodeThatDisagreesWithACertifiedBlockRunsItAgainInterpreted(t *testing.T) {
	n, l := found(t, compiled(t).Application)
	l.Send("alice", sampler.Do.With(sampler.Act{Name: "note"}))
	n.Step()
	block := &chain.Block{Header: l.Last().Header, Body: l.Last().Body.Encode()}

	// The first miscompilation gives another result, and the second refuses the transaction.
	for _, wrong := range []app.AnyOperation{
		app.NewOperation("do", func(*app.Context, sampler.Act) error { return nil }),
		app.NewOperation("do", func(*app.Context, bool) error { return nil }),
	} {
		miscompiled := *compiled(t).Application
		miscompiled.Operations = []app.AnyOperation{wrong}
		_, node := found(t, &miscompiled)
		executed, err := node.Machine().Execute(block)
		require.NoError(t, err)
		executed.Discard()

		forged := *block
		forged.Header.State[0]++
		_, err = node.Machine().Execute(&forged)
		require.ErrorIs(t, err, ledger.ErrDiverged)

		miscompiled.Interpreted = nil
		_, err = node.Machine().Execute(block)
		require.Error(t, err)
	}
}

func TestAHookPaysForItsStartAndForBeingStopped(t *testing.T) {
	work := func(rules uint32, state app.Reader) uint64 {
		v := app.NewView(state, app.Namespace, app.Moment{Rules: rules})
		_ = compiled(t).Application.CheckMove(v, app.Movement{Amount: 1})
		return app.QueryWork - app.WorkLeft(v)
	}
	for more, state := range map[uint64]app.Reader{1: emptyState{}, 60: brokenStore{cause: app.ErrNotAllowed}} {
		require.Equal(t, work(chain.ProvenRules, state)+more, work(chain.GuardedRules, state))
	}
}
