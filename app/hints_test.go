package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
)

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
