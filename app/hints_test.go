package app_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
)

type prefetchingStore struct {
	app.Store
	asked []string
}

func (s *prefetchingStore) Prefetch(keys [][]byte) {
	for _, key := range keys {
		s.asked = append(s.asked, string(key))
	}
}

func TestPrefetchNamesKeysOfItsNamespaceAndCostsNothing(t *testing.T) {
	notes, store := app.NewMap[string, uint64]("notes"), &prefetchingStore{Store: newFundedFixture(t, 3).store}
	run := app.NewRun(store)
	c := run.Context("x/", app.Moment{})
	work, err := run.Try(app.TxWork, func() error {
		c.Prefetch(func(h *app.Hints) {
			notes.Hint(h, "vase")
			panic("a faulty hint")
		})
		return nil
	})
	require.NoError(t, err)
	require.Zero(t, work)
	require.Equal(t, []string{"x/notes/vase\x00"}, store.asked)
}

func TestAStepThatIsUsedAgainKeepsNothingOfItsLastArguments(t *testing.T) {
	var seen [][]uint64
	note := app.NewOperation("note", func(_ *app.Context, list []uint64) error { seen = append(seen, list); return nil })
	var steps app.Steps
	lists := [][]uint64{{1, 2}, {3}, nil, {4}}
	for pair := range slices.Chunk(lists, 2) {
		steps.Reset()
		first, errFirst := steps.Decode(note, note.With(pair[0]).Body)
		second, errSecond := steps.Decode(note, note.With(pair[1]).Body)
		require.NoError(t, errors.Join(errFirst, errSecond, first.Apply(nil), second.Apply(nil)))
	}
	require.Equal(t, lists, seen)
}

func TestHintsNameTheKeysThatTheStateHolds(t *testing.T) {
	notes, f := app.NewMap[string, uint64]("notes"), newFundedFixture(t, 3)
	require.NoError(t, app.Fund(f.store, bob, 4))
	notes.Set(f.Context, "vase", 5)

	note := app.NewOperation("note", func(*app.Context, string) error { return nil }).Touching(func(h *app.Hints, name string) {
		h.Account(bob)
		notes.Hint(h, name)
	})
	step, err := note.Decode(note.With("vase").Body)
	require.NoError(t, err)
	hints := app.NewHints(f.store, app.Moment{})
	hints.Collect(alice, []app.Step{step})
	var values []byte
	for _, key := range hints.Take() {
		value, _ := f.store.Get(key)
		values = append(values, value...)
	}
	require.Equal(t, []byte{3, 4, 5}, values)
	require.Empty(t, hints.Take())
}
