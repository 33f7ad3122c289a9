package queryprocess

import (
	"errors"
	"log/slog"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

var scores = app.NewMap[uint64, uint64]("scores")

func level(points uint64) uint64 {
	if points == 1 {
		return 0
	}
	return 1 + level(points/2)
}

func follow(v *app.View, player uint64) uint64 {
	next, found := scores.Get(v, player)
	if !found {
		return 0
	}
	return 1 + follow(v, next)
}

var game = &app.Application{Name: "game", Version: 1, Operations: []app.AnyOperation{promote}, Queries: []app.AnyQuery{
	app.NewQuery("level", func(_ *app.View, points uint64) (uint64, error) { return level(points), nil }),
	app.NewQuery("follow", func(v *app.View, player uint64) (uint64, error) { return follow(v, player), nil }),
	app.NewQuery("hoard", func(_ *app.View, parts uint64) (uint64, error) {
		// The pages are never touched, so this takes only addresses.
		var hoard [][]byte
		for range parts {
			hoard = append(hoard, make([]byte, 64<<20))
		}
		return uint64(len(hoard)), nil
	}),
	app.NewQuery("panic", func(*app.View, uint64) (uint64, error) { panic("no such player") }),
	app.NewQuery("moment", func(v *app.View, _ uint64) (app.Moment, error) { return v.Moment, nil }),
	app.NewQuery("scores", func(v *app.View, first uint64) (all []uint64, _ error) {
		if !scores.Has(v, first) {
			return nil, app.ErrNotFound.Because("there is no player %d", first)
		}
		for _, score := range scores.From(v, first) {
			all = append(all, score)
		}
		return all, nil
	}),
}}

var moment = app.Moment{Domain: chain.Domain{Network: chain.Hash{7}, Ledger: 1}, Height: 5, Time: 9, Rules: chain.NewestRules}

func TestMain(m *testing.M) {
	Enable(game, league, maze)
	os.Exit(m.Run())
}

// A fixture is a pool, and a state in which players 0 to 99 have their own numbers as scores.
type fixture struct {
	*Pool
	state app.Reader
}

func newFixture(t testing.TB) fixture {
	draft := state.New().Draft()
	c := app.NewRun(draft).Context(app.Namespace, moment)
	for player := range uint64(100) {
		scores.Set(c, player, player)
	}
	pool := NewPool(slog.Default())
	t.Cleanup(func() {
		for _, o := range []*overtime{&pool.overtime, &pool.previewsOvertime} {
			o.mutex.Lock()
			o.dismissFrom(0)
			o.mutex.Unlock()
		}
		for len(pool.stage) > 0 {
			(<-pool.stage).stop()
		}
		for len(pool.idle) > 0 {
			(<-pool.idle).stop()
		}
	})
	return fixture{pool, draft}
}

func (f fixture) ask(query, request string) (string, error) {
	answer, err := f.Answer(game, game.Query(query), f.state, moment, []byte(request))
	return string(answer), err
}

func TestARecursionWithoutEndFailsOnlyItsCall(t *testing.T) {
	f := newFixture(t)
	_, err := f.ask("level", "0")
	require.ErrorIs(t, err, ErrCrashed)
	require.ErrorIs(t, err, app.ErrPanic)
	require.Regexp(t, `(?s)stack overflow.*queryprocess\.level`, Stack(err))
	answer, err := f.ask("level", "8")
	require.NoError(t, err)
	require.Equal(t, "3", answer)
}

func TestACrashKeepsItsStackHoweverLateTheNodeReadsIt(t *testing.T) {
	t.Parallel()
	child, err := start()
	require.NoError(t, err)
	child.trace.mutex.Lock()
	require.NoError(t, child.to.Encode(call{Application: game.Name, Name: "level", Moment: moment, Request: []byte("0")}))
	time.AfterFunc(3*time.Second, child.trace.mutex.Unlock)
	_, err = child.await(nil, func(string) {})
	require.Regexp(t, `(?s)stack overflow.*queryprocess\.level`, Stack(child.explain(err)))
}

func TestATraceEndsThoughAnotherProcessHoldsItsPipe(t *testing.T) {
	faults, theirs, err := os.Pipe()
	require.NoError(t, err)
	defer closeAll(theirs)
	var kept trace
	kept.follow(faults)
	_, err = theirs.WriteString("fatal error")
	require.NoError(t, err)
	kept.finish()
	kept.finish()
	require.Equal(t, "fatal error", kept.take())
}

func TestAQueryThatTakesTooMuchMemoryFailsOnlyItsCall(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux limits memory")
	}
	f := newFixture(t)
	_, err := f.ask("hoard", "48")
	require.ErrorIs(t, err, ErrCrashed)
	answer, err := f.ask("hoard", "2")
	require.NoError(t, err)
	require.Equal(t, "2", answer)
}

func TestAQueryAnswersAndFailsApartAsItDoesHere(t *testing.T) {
	f := newFixture(t)
	for _, c := range []struct{ query, request, code string }{
		{"scores", "0", ""}, {"scores", "98", ""}, {"moment", "", ""}, {"scores", "100", "not_found"},
		{"scores", "[]", "invalid_argument"}, {"follow", "1", "too_much_work"}, {"panic", "", "application_panic"},
	} {
		want, wantErr := game.Query(c.query).AnswerJSON(app.NewView(f.state, app.Namespace, moment), []byte(c.request))
		answer, err := f.ask(c.query, c.request)
		require.Equal(t, string(want), answer)
		if require.Equal(t, c.code, app.FailureCode(err)); err != nil {
			require.EqualError(t, err, wantErr.Error())
			require.Equal(t, errors.Is(err, app.ErrPanic), Stack(err) != "")
		}
		require.Len(t, f.idle, 1)
	}
}

func TestAProcessThatWasKilledBlamesNoQueryAndIsReplaced(t *testing.T) {
	f := newFixture(t)
	child, err := start()
	require.NoError(t, err)
	require.NoError(t, child.command.Process.Kill())
	f.idle <- child
	_, err = f.ask("level", "8")
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = f.ask("level", "8")
	require.NoError(t, err)
}

func BenchmarkAPageOf100(b *testing.B) {
	f := newFixture(b)
	for name, application := range map[string]*app.Application{"apart": game, "here": new(*game)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := f.Answer(application, game.Query("scores"), f.state, moment, []byte("0"))
				require.NoError(b, err)
			}
		})
	}
}
