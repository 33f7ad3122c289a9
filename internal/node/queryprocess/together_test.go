package queryprocess

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// crowdInto returns a call that rehearses some senders together, of whom the last walks into a trap.
func crowdInto(t testing.TB, p *Pool, senders int, last trap, isFunded bool) func() bool {
	draft := state.New().Draft()
	var txs []*chain.Tx
	var setting ledger.Setting
	for i := range senders {
		name, into := "sender"+strconv.Itoa(i), trap("none")
		if i == senders-1 {
			into = last
		}
		if i < senders-1 || isFunded {
			require.NoError(t, app.Fund(draft, ledgertest.Address(name), 100))
		}
		var tx *chain.Tx
		_, setting, tx = walkInto(t, name, into)
		txs = append(txs, tx)
	}
	return func() bool { return p.RehearseTogether(maze, draft, setting, txs) }
}

// warm leaves the pool a child that takes transactions together, however busy the machine is.
func warm(t testing.TB, p *Pool) {
	require.NoError(t, rehearsal(t, p, "none")())
	child := <-p.stage
	child.isQuick = true
	p.stage <- child
	p.togetherFrom.Store(nil)
}

func TestARunawayAmongOthersFailsTheirJointRehearsal(t *testing.T) {
	f := newFixture(t)
	require.False(t, crowdInto(t, f.Pool, 5, "none", true)(), "a new child may have to set itself up")
	for _, piece := range []trap{"check", "hints", "spending", "handler", "loop"} {
		warm(t, f.Pool)
		require.True(t, crowdInto(t, f.Pool, 5, "none", true)(), piece)
		warm(t, f.Pool)
		require.False(t, crowdInto(t, f.Pool, 5, piece, true)(), piece)
		require.NoError(t, rehearsal(t, f.Pool, "none")())
		require.False(t, crowdInto(t, f.Pool, 5, "none", true)(), "the next child has time for its set-ups")
	}
}

// The handler runs only for a sender who has an account, so the trap shows that each reads its own entries.
func TestRehearsalsThatRunTogetherEachSeeTheTrueState(t *testing.T) {
	f := newFixture(t)
	warm(t, f.Pool)
	require.True(t, crowdInto(t, f.Pool, 5, "handler", false)())
}

func BenchmarkRehearsalsTogether(b *testing.B) {
	const senders = 64
	p := NewPool(nil)
	together := crowdInto(b, p, senders, "none", true)
	warm(b, p)
	for b.Loop() {
		require.True(b, together())
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*senders), "µs/tx")
}
