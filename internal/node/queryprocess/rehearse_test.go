package queryprocess

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// A trap recurses without end in the piece of code that it names.
type trap string

func (t trap) spring(piece trap) uint64 {
	if t == piece {
		panic(level(0))
	}
	return 0
}

func (t trap) Check() error { t.spring("check"); return nil }

var (
	walk = app.NewOperation("walk", func(c *app.Context, t trap) error {
		for t == "loop" {
			runtime.Gosched()
		}
		scores.Set(c, 0, t.spring("handler"))
		return nil
	}).Touching(func(_ *app.Hints, t trap) { t.spring("hints") }).Spending(func(_ *app.View, t trap) uint64 { return t.spring("spending") })
	maze = &app.Application{Name: "maze", Version: 1, Operations: []app.AnyOperation{walk}}
)

func rehearsal(t testing.TB, p *Pool, into trap) func() error {
	draft := state.New().Draft()
	require.NoError(t, app.Fund(draft, ledgertest.Address("alice"), 100))
	setting := ledger.Setting{Moment: moment, Terms: chain.Terms{Version: 1, Fee: 1}, LeaseEnd: chain.EndOfTime}
	tx, err := chain.SignTx(moment.Network, ledgertest.Key("alice"), chain.TxBody{
		Ledger: moment.Ledger, MaxFee: 1, Guard: chain.Guard{Expiry: moment.Time.Add(chain.Minute)}, Operations: []chain.Operation{walk.With(into)},
	})
	require.NoError(t, err)
	return func() error {
		// A busy machine may give no verdict.
		for range 30 {
			if err = p.Rehearse(maze, draft, setting, tx); err == nil || err == ledger.ErrRunaway { //nolint:errorlint // It is returned bare.
				break
			}
		}
		return err
	}
}

func TestARehearsalFindsARunawayInEachPieceOfAnOperation(t *testing.T) {
	f := newFixture(t)
	for _, piece := range []trap{"check", "hints", "spending", "handler", "loop"} {
		require.ErrorIs(t, rehearsal(t, f.Pool, piece)(), ledger.ErrRunaway, piece)
		require.NoError(t, rehearsal(t, f.Pool, "none")(), piece)
	}
}

func BenchmarkARehearsal(b *testing.B) {
	run := rehearsal(b, newFixture(b).Pool, "none")
	for b.Loop() {
		require.NoError(b, run())
	}
}
