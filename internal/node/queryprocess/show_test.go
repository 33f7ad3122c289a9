package queryprocess

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
)

// A rank shows as its level, which recurses for 0.
type rank uint64

const endlessRank rank = 99

func (r rank) MarshalJSON() ([]byte, error) {
	for r == endlessRank {
		time.Sleep(time.Second)
	}
	return json.Marshal(level(uint64(r)))
}

// A table has the form for which Describe calls a marshaler.
type table []struct {
	Team   string
	Points uint64
}

func (t table) MarshalJSON() ([]byte, error) { return json.Marshal(level(uint64(len(t)))) }

var (
	promote = app.NewOperation("promote", func(*app.Context, rank) error { return nil })
	league  = &app.Application{Name: "league", Version: 1, Operations: []app.AnyOperation{
		app.NewOperation("publish", func(*app.Context, table) error { return nil }),
	}}
)

func TestAMarshalerThatRecursesOrLoopsCostsOnlyItsArguments(t *testing.T) {
	f, distant := newFixture(t), time.Now().Add(time.Hour)
	for faulty, deadline := range map[rank]time.Duration{0: time.Hour, endlessRank: 100 * time.Millisecond} {
		// A deadline that passes before the call begins leaves the child alone, and shows nothing.
		for tries, hasFailed := 0, false; !hasFailed; tries++ {
			require.Less(t, tries, 30)
			require.Empty(t, f.Arguments(game, promote.With(faulty), time.Now().Add(deadline)))
			_, hasFailed = f.logged.Load(fault{promote.Kind(), faulty == 0})
		}
		require.Empty(t, f.idle)
		require.Equal(t, "3", string(f.Arguments(game, promote.With(8), distant)))
	}
	require.Empty(t, f.Arguments(game, chain.Operation{Kind: "unknown"}, distant))
	require.Empty(t, f.Arguments(game, promote.With(8), time.Now()))
	require.Len(t, f.idle, 1)
}

func TestAnApplicationIsDescribedApart(t *testing.T) {
	f, distant := newFixture(t), time.Now().Add(time.Hour)
	_, err := f.Description(league, distant)
	require.ErrorIs(t, err, ErrCrashed)
	want, err := json.Marshal(game.Describe())
	require.NoError(t, err)
	text, err := f.Description(game, distant)
	require.NoError(t, err)
	require.Equal(t, want, text)
}
